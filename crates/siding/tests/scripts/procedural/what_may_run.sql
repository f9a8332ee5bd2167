-- A read-only transaction stays so within a savepoint or a block.
BEGIN READ ONLY;
> BEGIN
SAVEPOINT s;
> SAVEPOINT
SET TRANSACTION READ WRITE;
> ERROR 25001
ROLLBACK;
> ROLLBACK
BEGIN READ ONLY;
> BEGIN
DO $$ BEGIN SET TRANSACTION READ WRITE; END $$;
> ERROR 25001
ROLLBACK;
> ROLLBACK
-- A stable function may not write, even to a temporary table.
CREATE TEMP TABLE scratch (n int);
> CREATE TABLE
CREATE FUNCTION scribble() RETURNS void STABLE LANGUAGE plpgsql AS $$ BEGIN INSERT INTO scratch VALUES (1); END $$;
> CREATE FUNCTION
SELECT scribble();
> ERROR 0A000
-- A table that a query or a loop is reading cannot be emptied or dropped.
CREATE TABLE t (n int);
> CREATE TABLE
INSERT INTO t VALUES (1), (2), (3);
> INSERT 0 3
CREATE FUNCTION wipe() RETURNS void LANGUAGE plpgsql AS $$ BEGIN TRUNCATE t; END $$;
> CREATE FUNCTION
SELECT wipe() FROM t;
> ERROR 55006
DO $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM t LOOP DROP TABLE t; END LOOP; END $$;
> ERROR 55006
-- A loop's cursor works with WHERE CURRENT OF until a commit, and outlasts that and a rollback.
DO $$ DECLARE c CURSOR FOR SELECT * FROM t FOR UPDATE; BEGIN FOR r IN c LOOP UPDATE t SET n = n + 10 WHERE CURRENT OF c; END LOOP; COMMIT; END $$;
> DO
DO $$ DECLARE c CURSOR FOR SELECT * FROM t ORDER BY n; BEGIN FOR r IN c LOOP
INSERT INTO t VALUES (-r.n); IF r.n = 12 THEN COMMIT; ELSE ROLLBACK; END IF; END LOOP; END $$;
> DO
DO $$ DECLARE c CURSOR FOR SELECT * FROM t; BEGIN FOR r IN c LOOP COMMIT; RAISE 'stop'; END LOOP; END $$;
> ERROR P0001 stop
SELECT count(*) FROM pg_cursors WHERE name = 'c';
> count int8
> 0
SELECT * FROM t ORDER BY n;
> n int4
> -12
> 11
> 12
> 13
DO $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM t LOOP END LOOP; DROP TABLE t; END $$;
> DO
