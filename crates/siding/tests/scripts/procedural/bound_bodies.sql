-- Needs PostgreSQL 15.8: 15.3 has an internal error at retyping a column that a body uses.
-- A RETURN or BEGIN ATOMIC body is bound when it is created.
CREATE SCHEMA other;
> CREATE SCHEMA
CREATE TABLE t (a int, b text);
> CREATE TABLE
CREATE TABLE other.t (a int, b text);
> CREATE TABLE
INSERT INTO t VALUES (1, 'public');
> INSERT 0 1
INSERT INTO other.t VALUES (2, 'other');
> INSERT 0 1
CREATE FUNCTION width(numeric) RETURNS text RETURN 'numeric';
> CREATE FUNCTION
CREATE FUNCTION first_b(c int) RETURNS text RETURN (SELECT b || c || width(a) FROM t ORDER BY a LIMIT 1);
> CREATE FUNCTION
CREATE FUNCTION every_row() RETURNS TABLE (a int, b text) BEGIN ATOMIC SELECT * FROM t; END;
> CREATE FUNCTION
CREATE PROCEDURE put(x int) BEGIN ATOMIC INSERT INTO t VALUES (x, 'put'); UPDATE t SET b = upper(b) WHERE a = x; END;
> CREATE PROCEDURE
CREATE FUNCTION noon() RETURNS timestamptz RETURN '2020-01-01 12:00'::timestamptz;
> CREATE FUNCTION
CREATE FUNCTION width(int) RETURNS text RETURN 'int';
> CREATE FUNCTION
ALTER TABLE t ADD c int DEFAULT 9, ADD x int;
> ALTER TABLE
SET search_path = other, public;
> SET
SET timezone = 'Asia/Tokyo';
> SET
CALL put(5);
> CALL
SELECT first_b(7), noon();
> first_b text | noon timestamptz
> public7numeric | 2020-01-01 21:00:00+09
SELECT * FROM every_row() ORDER BY a;
> a int4 | b text
> 1 | public
> 5 | PUT
SELECT * FROM t;
> a int4 | b text
> 2 | other
RESET ALL;
> RESET

-- What it uses stays.
DROP TABLE t;
> ERROR 2BP01
ALTER TABLE t DROP b;
> ERROR 2BP01
ALTER TABLE t ALTER b TYPE varchar(20);
> ERROR 0A000
DROP FUNCTION width(numeric);
> ERROR 2BP01
ALTER TABLE t RENAME x TO y;
> ALTER TABLE
ALTER TABLE t DROP y;
> ALTER TABLE
SELECT prosrc, prosqlbody IS NOT NULL AS bound FROM pg_proc WHERE proname = 'put';
> prosrc text | bound bool
>  | t
CREATE FUNCTION twice(n int) RETURNS int RETURN n * 2;
> CREATE FUNCTION
SELECT pg_get_functiondef('twice'::regproc);
> pg_get_functiondef text
> CREATE OR REPLACE FUNCTION public.twice(n integer)
>  RETURNS integer
>  LANGUAGE sql
> RETURN (n * 2)
>
DROP TABLE t CASCADE;
> NOTICE 00000
> DROP TABLE
SELECT proname FROM pg_proc WHERE pronamespace = 'public'::regnamespace ORDER BY 1;
> proname name
> noon
> twice
> width
> width

-- It is checked even where a body in quotes is not.
SET check_function_bodies = off;
> SET
CREATE FUNCTION broken() RETURNS int RETURN (SELECT a FROM missing);
> ERROR 42P01
CREATE FUNCTION broken(anyelement) RETURNS int RETURN 1;
> ERROR 42P13
CREATE FUNCTION broken() RETURNS int LANGUAGE plpgsql RETURN 1;
> ERROR 42P13
CREATE FUNCTION broken(anyelement) RETURNS anyrange LANGUAGE sql AS 'SELECT 1';
> ERROR 42P13

-- A statement does not pass over a row that a function of its own has written.
CREATE TABLE counts (id int, n int);
> CREATE TABLE
INSERT INTO counts VALUES (1, 0), (2, 0);
> INSERT 0 2
CREATE FUNCTION touch(not_this int) RETURNS int LANGUAGE sql AS 'UPDATE counts SET n = 9 WHERE id <> not_this RETURNING 1';
> CREATE FUNCTION
UPDATE counts SET n = touch(id);
> ERROR 27000
UPDATE counts SET n = n + 1 FROM generate_series(1, 2);
> UPDATE 2
SELECT * FROM counts ORDER BY id;
> id int4 | n int4
> 1 | 1
> 2 | 1
