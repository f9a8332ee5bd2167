CREATE FUNCTION f(a int DEFAULT 1, OUT x int, OUT y int) LANGUAGE sql AS $$ SELECT a, a $$;
> CREATE FUNCTION
CREATE OR REPLACE FUNCTION f(b int DEFAULT 1, OUT x int, OUT y int) LANGUAGE sql AS $$ SELECT 1, 2 $$;
> ERROR 42P13
CREATE OR REPLACE FUNCTION f(a int, OUT x int, OUT y int) LANGUAGE sql AS $$ SELECT 1, 2 $$;
> ERROR 42P13
CREATE OR REPLACE FUNCTION f(a int DEFAULT 1, OUT x int, OUT y text) LANGUAGE sql AS $$ SELECT 1, 'y' $$;
> ERROR 42P13
CREATE OR REPLACE FUNCTION f(a int DEFAULT 2, OUT x int, OUT y int) LANGUAGE sql AS $$ SELECT a, -a $$;
> CREATE FUNCTION
SELECT * FROM f();
> x int4 | y int4
> 2 | -2

CREATE TYPE pair AS (x int, y int);
> CREATE TYPE
CREATE FUNCTION made() RETURNS pair LANGUAGE sql AS $$ SELECT ROW(1, 2) $$;
> CREATE FUNCTION
SELECT * FROM made();
> x int4 | y int4
> 1 | 2

CREATE FUNCTION nth(n int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE c SCROLL CURSOR FOR SELECT generate_series(10, 20); x int;
BEGIN
  OPEN c;
  MOVE FORWARD n * 2 FROM c;
  FETCH RELATIVE -n FROM c INTO x;
  CLOSE c;
  RETURN x;
END $$;
> CREATE FUNCTION
SELECT nth(3);
> nth int4
> 12
DO $$ DECLARE c CURSOR FOR SELECT 1; x int; BEGIN FETCH ALL FROM c INTO x; END $$;
> ERROR 0A000
DO $$ DECLARE a int; a text; BEGIN END $$;
> ERROR 42601

-- A generated column has no value yet when a BEFORE trigger is considered.
CREATE TABLE t (id int PRIMARY KEY, name text, twice int GENERATED ALWAYS AS (id * 2) STORED);
> CREATE TABLE
CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$;
> CREATE FUNCTION
CREATE TRIGGER a BEFORE UPDATE ON t FOR EACH ROW WHEN (NEW.twice > 0) EXECUTE FUNCTION keep();
> ERROR 42P17
CREATE TRIGGER b BEFORE UPDATE ON t FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION keep();
> ERROR 42P17
CREATE TRIGGER c BEFORE UPDATE ON t FOR EACH ROW WHEN (OLD.twice > NEW.id) EXECUTE FUNCTION keep();
> CREATE TRIGGER

-- A view can rely on a primary key, and a cursor on its table.
CREATE VIEW named AS SELECT name FROM t GROUP BY id;
> CREATE VIEW
ALTER TABLE t DROP CONSTRAINT t_pkey;
> ERROR 2BP01
BEGIN;
> BEGIN
DECLARE c CURSOR FOR SELECT * FROM t;
> DECLARE CURSOR
TRUNCATE t;
> ERROR 55006
ROLLBACK;
> ROLLBACK
SELECT to_number(' . 0 1-', ' 9 9 . 9 9 S');
> to_number numeric
> -0.01
SELECT to_char('-inf'::numeric, 'MI9999999999.99'), to_char('inf'::float8, '99.99');
> to_char text | to_char text
> -  Infinity |  ##.##
