-- A whole row in a view is the row as its table has it now.
CREATE TABLE t (a int, b text, c int);
> CREATE TABLE
INSERT INTO t VALUES (1, 'x', 2);
> INSERT 0 1
CREATE VIEW whole AS SELECT a, to_jsonb(t) AS j, t::text AS s, row_to_json(t.*)::text AS r FROM t;
> CREATE VIEW
CREATE VIEW itself AS SELECT t FROM t;
> CREATE VIEW
ALTER TABLE t ADD d int DEFAULT 4;
> ALTER TABLE
ALTER TABLE t DROP c;
> ALTER TABLE
ALTER TABLE t RENAME b TO e;
> ALTER TABLE
SELECT * FROM whole;
> a int4 | j jsonb | s text | r text
> 1 | {"a": 1, "d": 4, "e": "x"} | (1,x,4) | {"a":1,"e":"x","d":4}
SELECT (t).* FROM itself;
> a int4 | e text | d int4
> 1 | x | 4
ALTER TABLE t RENAME TO u;
> ALTER TABLE
SELECT * FROM whole;
> a int4 | j jsonb | s text | r text
> 1 | {"a": 1, "d": 4, "e": "x"} | (1,x,4) | {"a":1,"e":"x","d":4}

-- A string is read once, when the view is made.
CREATE TYPE mood AS ENUM ('sad', 'glad');
> CREATE TYPE
CREATE TABLE events (at timestamptz, mood mood CHECK (mood IN ('sad', 'glad')));
> CREATE TABLE
INSERT INTO events VALUES ('2020-01-01 06:00+00', 'glad');
> INSERT 0 1
CREATE VIEW grouped AS SELECT at > '2020-01-01 09:00' AS late, count(*) FROM events GROUP BY at > '2020-01-01 09:00';
> CREATE VIEW
CREATE VIEW mixed AS SELECT concat('2020-01-01 09:00', '!') AS text, at > '2020-01-01 09:00' AS late FROM events;
> CREATE VIEW
CREATE VIEW within AS SELECT '{2020-01-01 09:00}'::timestamptz[] AS list, at <@ '[2020-01-01 09:00,)'::tstzrange AS late FROM events;
> CREATE VIEW
CREATE VIEW made AS SELECT 'now'::timestamptz AS at GROUP BY 'now'::timestamptz;
> CREATE VIEW
CREATE VIEW glad AS SELECT count(*), 'glad' AS word FROM events WHERE mood = 'glad';
> CREATE VIEW
SET timezone = 'Asia/Tokyo';
> SET
SELECT * FROM grouped, mixed, within;
> late bool | count int8 | text text | late bool | list _timestamptz | late bool
> f | 1 | 2020-01-01 09:00! | f | {"2020-01-01 18:00:00+09"} | f
SELECT at < now() AS is_earlier FROM made;
> is_earlier bool
> t
ALTER TYPE mood RENAME VALUE 'glad' TO 'happy';
> ALTER TYPE
SELECT * FROM glad;
> count int8 | word text
> 1 | glad
INSERT INTO events VALUES (NULL, 'happy');
> INSERT 0 1
CREATE VIEW signed AS SELECT '-1 2:03:04'::interval AS length;
> CREATE VIEW
SET intervalstyle = sql_standard;
> SET
SELECT extract(epoch FROM length) FROM signed;
> extract numeric
> -79016.000000

-- A function that gives a table's rows gives more columns when the table gains some, and a view of it does not.
CREATE FUNCTION all_of_u() RETURNS SETOF u LANGUAGE sql AS 'SELECT * FROM u';
> CREATE FUNCTION
CREATE VIEW through AS SELECT *, to_jsonb(x) FROM all_of_u() x;
> CREATE VIEW
CREATE VIEW numbered AS SELECT * FROM all_of_u() WITH ORDINALITY;
> CREATE VIEW
ALTER TABLE u ADD f int DEFAULT 6;
> ALTER TABLE
SELECT * FROM through, numbered;
> a int4 | e text | d int4 | to_jsonb jsonb | a int4 | e text | d int4 | ordinality int8
> 1 | x | 4 | {"a": 1, "d": 4, "e": "x", "f": 6} | 1 | x | 4 | 1
ALTER TABLE u DROP d;
> ERROR 2BP01

-- Two tables of one name.
CREATE SCHEMA other;
> CREATE SCHEMA
CREATE TABLE other.u AS SELECT 2 AS a;
> SELECT 1
CREATE VIEW both_of AS SELECT x.a AS own, y.a AS other FROM u x, other.u y;
> CREATE VIEW
SET search_path = other, public;
> SET
SELECT * FROM both_of;
> own int4 | other int4
> 1 | 2
