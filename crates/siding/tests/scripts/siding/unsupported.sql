-- What is missing fails with 0A000, and is never ignored.
CREATE TABLE t (a polygon);
> ERROR 0A000
CREATE TABLE t (a text COLLATE "en_US");
> ERROR 0A000
CREATE TABLE t (a int) PARTITION BY RANGE (a);
> ERROR 0A000
CREATE EXTENSION postgis;
> ERROR 0A000
CREATE FUNCTION f() RETURNS int LANGUAGE c AS 'library';
> ERROR 0A000
SET client_encoding = 'LATIN1';
> ERROR 0A000
SET standard_conforming_strings = off;
> ERROR 0A000
SET array_nulls = off;
> ERROR 0A000
CREATE ROLE old_worker PASSWORD 'md5a3556571e93b0d20722ba62be61e8c2d';
> ERROR 0A000
EXPLAIN (FORMAT yaml) SELECT 1;
> ERROR 0A000
CREATE TABLE t (a int, b int); CREATE TABLE holder (whole t);
> CREATE TABLE
> CREATE TABLE
ALTER TABLE t ADD c int;
> ERROR 0A000
DROP TABLE holder; ALTER TABLE t ALTER a TYPE int USING b, ALTER b TYPE int USING a;
> DROP TABLE
> ERROR 0A000

-- What PostgreSQL has and Siding lacks is not said not to exist.
SELECT pg_export_snapshot();
> ERROR 0A000
SELECT * FROM pg_stat_bgwriter;
> ERROR 0A000
SHOW wal_buffers;
> ERROR 0A000
SELECT xmax FROM pg_class;
> ERROR 0A000
SELECT 'a' COLLATE "en_US";
> ERROR 0A000
SELECT rank(g) WITHIN GROUP (ORDER BY g) FROM generate_series(1, 3) g GROUP BY ROLLUP (g);
> ERROR 0A000

-- An index has the bodies of its functions written out in it.
CREATE FUNCTION inner_one(int) RETURNS int IMMUTABLE RETURN $1 + 1;
> CREATE FUNCTION
CREATE FUNCTION outer_one(int) RETURNS int IMMUTABLE RETURN inner_one($1);
> CREATE FUNCTION
CREATE TABLE inlined (a int, b int GENERATED ALWAYS AS (outer_one(a)) STORED);
> CREATE TABLE
CREATE OR REPLACE FUNCTION inner_one(int) RETURNS int IMMUTABLE RETURN $1 + 2;
> ERROR 0A000

-- An unquoted body is not rewritten, and neither is a view that would have to hide a whole row's columns.
CREATE TABLE used (a int, b int);
> CREATE TABLE
CREATE FUNCTION total() RETURNS bigint RETURN (SELECT sum(a) FROM used);
> CREATE FUNCTION
ALTER TABLE used RENAME TO renamed;
> ERROR 0A000
ALTER TABLE used RENAME a TO c;
> ERROR 0A000
CREATE VIEW pairs AS SELECT to_jsonb(x), y.b FROM used x, used y;
> CREATE VIEW
ALTER TABLE used RENAME b TO c;
> ERROR 0A000
CREATE TABLE given (a int, b int);
> CREATE TABLE
CREATE FUNCTION give() RETURNS SETOF given LANGUAGE sql AS 'TABLE given';
> CREATE FUNCTION
CREATE VIEW taken AS SELECT (give()).b;
> CREATE VIEW
ALTER TABLE given RENAME b TO c;
> ERROR 0A000
ALTER TABLE given RENAME a TO c;
> ALTER TABLE

-- A default is kept as SQL, so it would take to a closer overload.
CREATE FUNCTION kind(numeric) RETURNS text RETURN 'numeric';
> CREATE FUNCTION
CREATE TABLE kinds (a text DEFAULT kind(1));
> CREATE TABLE
CREATE FUNCTION kind(text) RETURNS text RETURN 'text';
> CREATE FUNCTION
CREATE FUNCTION kind(int) RETURNS text RETURN 'int';
> ERROR 0A000
SELECT 'É' COLLATE "fr-x-icu" ~* 'é';
> ERROR 0A000
CREATE TABLE signals (place public.geometry(Point, 27700));
> ERROR 0A000
CREATE TABLE signals (place public.geography);
> ERROR 0A000
