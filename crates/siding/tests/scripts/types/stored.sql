-- Ranges and JSON paths are stored, indexed and sorted.
CREATE TABLE closures (id int, during tstzrange UNIQUE, miles int4range[], rule jsonpath);
> CREATE TABLE
INSERT INTO closures VALUES (1, '[2024-01-01,2024-02-01)', '{"[1,3]",empty}', '$.a ? (@ > 1)'), (2, 'empty', NULL, NULL), (3, '(,)', NULL, '1+2');
> INSERT 0 3
INSERT INTO closures VALUES (4, '[2024-01-01,2024-02-01)');
> ERROR 23505
SELECT * FROM closures ORDER BY during;
> id int4 | during tstzrange | miles _int4range | rule jsonpath
> 2 | empty | NULL | NULL
> 3 | (,) | NULL | (1 + 2)
> 1 | ["2024-01-01 00:00:00+00","2024-02-01 00:00:00+00") | {"[1,4)",empty} | $."a"?(@ > 1)
SELECT id, jsonb_path_query_array('{"a": [1, 2]}', rule) FROM closures WHERE during @> '2024-01-05'::timestamptz ORDER BY id;
> id int4 | jsonb_path_query_array jsonb
> 1 | [2]
> 3 | [3]

-- Stored expressions follow an enum as it changes.
CREATE TYPE mood AS ENUM ('sad', 'ok');
> CREATE TYPE
CREATE TABLE moods (id int, m mood DEFAULT 'ok', s text CHECK (s::mood IS NOT NULL));
> CREATE TABLE
ALTER TYPE mood ADD VALUE 'happy' BEFORE 'ok';
> ALTER TYPE
ALTER TYPE mood RENAME VALUE 'ok' TO 'fine';
> ALTER TYPE
INSERT INTO moods VALUES (1, DEFAULT, 'happy'), (2, 'happy', 'fine') RETURNING m::text;
> m text
> fine
> happy
> INSERT 0 2
SELECT id FROM moods ORDER BY m;
> id int4
> 2
> 1

-- A value that does not fit fails before any number is drawn from a sequence.
CREATE TABLE codes (id serial, code varchar(2), size int2);
> CREATE TABLE
INSERT INTO codes (code) VALUES ('long');
> ERROR 22001
INSERT INTO codes (size) VALUES (1), (70000);
> ERROR 22003
INSERT INTO codes (code) VALUES ('ok') RETURNING id;
> id int4
> 1
> INSERT 0 1
