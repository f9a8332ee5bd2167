CREATE TABLE t (id int PRIMARY KEY, name text);
> CREATE TABLE
CREATE FUNCTION add(a int, b int DEFAULT 1) RETURNS bigint LANGUAGE sql IMMUTABLE STRICT AS 'SELECT a + $2';
> CREATE FUNCTION
CREATE FUNCTION put(id int, name text) RETURNS t LANGUAGE sql AS $$
    DELETE FROM t WHERE id = put.id;
    INSERT INTO t VALUES (id, name) RETURNING *;
$$;
> CREATE FUNCTION
CREATE FUNCTION above(int) RETURNS SETOF t STABLE BEGIN ATOMIC SELECT * FROM t WHERE id > $1 ORDER BY id; END;
> CREATE FUNCTION
CREATE FUNCTION pairs() RETURNS TABLE (n int, square int) LANGUAGE sql AS 'SELECT n, n * n FROM generate_series(1, 2) n';
> CREATE FUNCTION
CREATE FUNCTION first(anyarray) RETURNS anyelement LANGUAGE sql AS 'SELECT $1[1]';
> CREATE FUNCTION
CREATE FUNCTION total(VARIADIC n int[]) RETURNS int RETURN (SELECT sum(x) FROM unnest(n) x);
> CREATE FUNCTION
CREATE FUNCTION shout(row_ t) RETURNS text RETURN upper(row_.name);
> CREATE FUNCTION
SELECT add(1), add(1, NULL), add(b => 5, a => 1), first(ARRAY['x']), total(1, 2, 3);
> add int8 | add int8 | add int8 | first text | total int4
> 2 | NULL | 6 | x | 6
SELECT put(1, 'one'), (put(2, 'two')).name;
> put user | name text
> (1,one) | two
SELECT *, shout(above) FROM above(0);
> id int4 | name text | shout text
> 1 | one | ONE
> 2 | two | TWO
SELECT pairs();
> pairs record
> (1,1)
> (2,4)
CREATE INDEX ON t (name) WHERE id > 0;
> CREATE INDEX
CREATE FUNCTION add(int, int) RETURNS int RETURN 1;
> ERROR 42723
CREATE OR REPLACE FUNCTION add(a int, b int DEFAULT 1) RETURNS text RETURN 'x';
> ERROR 42P13
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT now()';
> ERROR 42P13
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT a FROM nothing';
> ERROR 42P01
CREATE FUNCTION bad() RETURNS int LANGUAGE cobol AS '';
> ERROR 42704
CREATE FUNCTION sneak() RETURNS void STABLE LANGUAGE sql AS 'DELETE FROM t';
> CREATE FUNCTION
SELECT sneak();
> ERROR 0A000
CREATE FUNCTION zone() RETURNS text SET timezone = 'Asia/Tokyo' RETURN current_setting('timezone');
> CREATE FUNCTION
SELECT zone(), current_setting('timezone');
> zone text | current_setting text
> Asia/Tokyo | UTC
CREATE FUNCTION forever(n int) RETURNS int LANGUAGE sql AS 'SELECT forever(n + 1) FROM t LIMIT 1';
> CREATE FUNCTION
SELECT forever(1);
> ERROR 54001

-- In the schema.
CREATE TABLE u (a int DEFAULT add(1) CHECK (add(a) < 5));
> CREATE TABLE
ALTER FUNCTION add RENAME TO plus;
> ALTER FUNCTION
INSERT INTO u DEFAULT VALUES RETURNING *;
> a int4
> 2
> INSERT 0 1
INSERT INTO u VALUES (9);
> ERROR 23514
DROP FUNCTION plus;
> ERROR 2BP01
DROP FUNCTION plus(int, int) CASCADE;
> NOTICE 00000
> DROP FUNCTION
INSERT INTO u VALUES (9), (DEFAULT) RETURNING *;
> a int4
> 9
> NULL
> INSERT 0 2
DROP FUNCTION IF EXISTS plus(int, int);
> NOTICE 00000
> DROP FUNCTION

CREATE PROCEDURE bump(INOUT n int, step int) LANGUAGE plpgsql AS $$ BEGIN n := n + step; END $$;
> CREATE PROCEDURE
CREATE PROCEDURE clear() LANGUAGE sql AS 'DELETE FROM t';
> CREATE PROCEDURE
CALL bump(1, 2);
> n int4
> 3
> CALL
CALL clear();
> CALL
CALL zone();
> ERROR 42809
DO $$ DECLARE x int := 1; BEGIN CALL bump(x, 5); RAISE NOTICE '%', x; END $$;
> NOTICE 00000 6
> DO
