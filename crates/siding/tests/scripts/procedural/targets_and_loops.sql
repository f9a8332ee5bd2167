SET client_min_messages = warning;
> SET
CREATE TABLE t (id int PRIMARY KEY, name varchar(5));
> CREATE TABLE
INSERT INTO t VALUES (1, 'one'), (2, 'two');
> INSERT 0 2
CREATE FUNCTION name_of(wanted t.id%TYPE) RETURNS public.t.name%TYPE LANGUAGE sql AS $$ SELECT name FROM t WHERE id = wanted $$;
> CREATE FUNCTION
SELECT name_of(2);
> name_of varchar
> two
CREATE FUNCTION bad(t.absent%TYPE) RETURNS int LANGUAGE sql AS $$ SELECT 1 $$;
> ERROR 42703

CREATE TYPE place AS (x int, tags text[]);
> CREATE TYPE
CREATE TYPE trip AS (start place, stops place[]);
> CREATE TYPE
CREATE FUNCTION parts() RETURNS text LANGUAGE plpgsql AS $$
DECLARE grid int[] := '{{1,2},{3,4}}'; j jsonb := '{}'; r trip;
BEGIN
  grid[2][1] := '9';
  j['a']['b'] := '[1]';
  r.start.x := 1;
  r.start.tags[1] := 'a';
  r.stops[2].x := 5;
  RETURN concat_ws(' ', grid, j, r);
END $$;
> CREATE FUNCTION
SELECT parts();
> parts text
> {{1,2},{9,4}} {"a": {"b": [1]}} ("(1,{a})","[2:2]={""(5,)""}")

CREATE FUNCTION slices() RETURNS SETOF text LANGUAGE plpgsql AS $$
DECLARE line int[]; x int; tags text[];
BEGIN
  FOREACH line SLICE 1 IN ARRAY '{{1,2},{3,4}}'::int[] LOOP RETURN NEXT line; END LOOP;
  FOREACH x, tags IN ARRAY ARRAY[(1, '{a}'), NULL]::place[] LOOP RETURN NEXT concat(x, tags); END LOOP;
END $$;
> CREATE FUNCTION
SELECT slices();
> slices text
> {1,2}
> {3,4}
> 1{a}
>

-- A loop over a cursor opens it, and closes it however it ends.
DO $$
DECLARE c CURSOR (low int, high int) FOR SELECT * FROM t WHERE id BETWEEN low AND high FOR UPDATE;
BEGIN
  FOR r IN c(1, 2) LOOP EXIT; END LOOP;
  FOR r IN c(high := 5, low := 2) LOOP UPDATE t SET name = upper(r.name) WHERE CURRENT OF c; END LOOP;
END $$;
> DO
SELECT * FROM t ORDER BY id;
> id int4 | name varchar
> 1 | one
> 2 | TWO

CREATE FUNCTION shadow(id int) RETURNS int LANGUAGE plpgsql AS $$
#variable_conflict use_variable
BEGIN RETURN (SELECT max(id) FROM t); END $$;
> CREATE FUNCTION
SET plpgsql.variable_conflict = use_column;
> SET
CREATE FUNCTION shadowed(id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT max(id) FROM t); END $$;
> CREATE FUNCTION
SELECT shadow(7), shadowed(7);
> shadow int4 | shadowed int4
> 7 | 2
SET plpgsql.check_asserts = off;
> SET
DO $$ BEGIN ASSERT false; END $$;
> DO
RESET ALL;
> RESET
DO $$ BEGIN ASSERT false; END $$;
> ERROR P0004
