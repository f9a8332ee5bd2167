CREATE TABLE t (id int, note text);
-- The three bytes of this sign in UTF-8 are three characters in these encodings.
COPY t FROM STDIN (FORMAT csv, ENCODING 'WIN1252');
< 1,€
COPY t FROM STDIN (FORMAT csv, ENCODING 'LATIN1');
< 2,€
SELECT id, convert_to(note, 'UTF8') FROM t ORDER BY id;
COPY (SELECT note FROM t WHERE id = 1) TO STDOUT (ENCODING 'WIN1252');
COPY (SELECT '€') TO STDOUT (ENCODING 'LATIN1');
COPY t FROM STDIN (FORMAT csv);
< 3;pad
