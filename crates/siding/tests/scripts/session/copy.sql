CREATE TABLE t (id serial PRIMARY KEY, a text, b numeric(4, 1) CHECK (b > 0), twice numeric GENERATED ALWAYS AS (b * 2) STORED);
> CREATE TABLE
COPY t (a, b) FROM STDIN;
< plain	1.25
< tab\there\\ \x41\101\n é	\N
< 	2
< \\N	3
< \.
< ignored
> COPY 4
COPY t TO STDOUT;
> 1\tplain\t1.3\n
> 2\ttab\\there\\\\ AA\\n \xc3\xa9\t\\N\n
> 3\t\t2.0\n
> 4\t\\\\N\t3.0\n
> COPY 4
COPY t (b, a) TO STDOUT (FORMAT csv, HEADER, FORCE_QUOTE (b));
> b,a\n
> \"1.3\",plain\n
> ,\"tab\there\\ AA\n \xc3\xa9\"\n
> \"2.0\",\"\"\n
> \"3.0\",\\N\n
> COPY 4
COPY (SELECT id, a FROM t WHERE id = 1) TO STDOUT (FORMAT binary);
> PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x02\x00\x00\x00\x04\x00\x00\x00\x01\x00\x00\x00\x05plain
> \xff\xff
> COPY 1
COPY (DELETE FROM t RETURNING id) TO STDOUT;
> 1\n
> 2\n
> 3\n
> 4\n
> COPY 4
COPY t (a, b) FROM STDIN CSV HEADER;
< a,b
< "two
< lines, ""quoted""",1
< "",
< ,2
> COPY 3
COPY t (a, b) FROM STDIN (FORMAT csv, DELIMITER ';', QUOTE '''', ESCAPE '\', NULL 'nil', FORCE_NULL (a)) WHERE b <> 9;
< 'it\'s';3
< 'nil';4
< skipped;9
> COPY 2
SELECT a, b, twice FROM t ORDER BY id;
> a text | b numeric | twice numeric
> two
> lines, "quoted" | 1.0 | 2.0
>  | NULL | NULL
> NULL | 2.0 | 4.0
> it's | 3.0 | 6.0
> NULL | 4.0 | 8.0

-- Any bad row fails all of them.
COPY t (a, b) FROM STDIN;
< good	1
< short
> ERROR 22P04
COPY t (a) FROM STDIN;
< too	long
> ERROR 22P04
COPY t (b) FROM STDIN;
< x
> ERROR 22P02
COPY t (b) FROM STDIN;
< -1
> ERROR 23514
COPY t (a) FROM STDIN;
< \xff
> ERROR 22021
COPY t (a) FROM STDIN CSV;
< "open
> ERROR 22P04
COPY t (a) FROM STDIN (HEADER match);
< wrong
> ERROR 22P04
COPY t FROM STDIN BINARY;
< not a binary file
> ERROR 22P04
SELECT count(*) FROM t;
> count int8
> 5
COPY t (twice) FROM STDIN;
> ERROR 42P10
COPY t (a, a) FROM STDIN;
> ERROR 42701
COPY t (nothing) TO STDOUT;
> ERROR 42703
COPY t TO STDOUT (QUOTE 'x');
> ERROR 0A000
COPY t TO STDOUT (FORMAT xml);
> ERROR 22023
