CREATE TABLE t (id int, note text);
> CREATE TABLE
-- The three bytes of this sign in UTF-8 are three characters in these encodings.
COPY t FROM STDIN (FORMAT csv, ENCODING 'WIN1252');
< 1,€
> COPY 1
COPY t FROM STDIN (FORMAT csv, ENCODING 'LATIN1');
< 2,€
> COPY 1
SELECT id, convert_to(note, 'UTF8') FROM t ORDER BY id;
> id int4 | convert_to bytea
> 1 | \xc3a2e2809ac2ac
> 2 | \xc3a2c282c2ac
COPY (SELECT note FROM t WHERE id = 1) TO STDOUT (ENCODING 'WIN1252');
> \xe2\x82\xac\n
> COPY 1
COPY (SELECT '€') TO STDOUT (ENCODING 'LATIN1');
> ERROR 22P05
COPY t FROM STDIN (FORMAT csv);
< 3;pad
> ERROR 22P02
