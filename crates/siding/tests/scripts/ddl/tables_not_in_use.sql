-- A table is not in use by a part of a query that never runs, nor by a write that has finished.
CREATE TABLE t (id int);
> CREATE TABLE
INSERT INTO t VALUES (1);
> INSERT 0 1
CREATE FUNCTION run(statement text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE statement; RETURN 1; END $$;
> CREATE FUNCTION
WITH unread AS (SELECT * FROM t) SELECT run('ALTER TABLE t ADD a int');
> run int4
> 1
SELECT run('ALTER TABLE t ADD b int') FROM (SELECT FROM t HAVING true) s;
> run int4
> 1
DO $$
DECLARE r record;
BEGIN
    FOR r IN WITH moved AS (UPDATE t SET id = 2 RETURNING *) SELECT * FROM moved LOOP ALTER TABLE t ADD d int; END LOOP;
END $$;
> DO
SELECT run('ALTER TABLE t ADD e int') FROM t;
> ERROR 55006
SELECT run('TRUNCATE t') WHERE EXISTS (SELECT FROM t);
> ERROR 55006
