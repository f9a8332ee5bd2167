CREATE TABLE t (a int PRIMARY KEY);
> CREATE TABLE
CREATE PROCEDURE evens(last int) LANGUAGE plpgsql AS $$
BEGIN
  FOR i IN 1..last LOOP
    INSERT INTO t VALUES (i);
    IF i % 2 = 0 THEN COMMIT; ELSE ROLLBACK; END IF;
  END LOOP;
END $$;
> CREATE PROCEDURE
CALL evens(5);
> CALL
SELECT * FROM t ORDER BY a;
> a int4
> 2
> 4

-- What was committed outlives a later error.
DO $$ BEGIN INSERT INTO t VALUES (10); COMMIT; INSERT INTO t VALUES (11), (2); END $$;
> ERROR 23505
SELECT * FROM t ORDER BY a;
> a int4
> 2
> 4
> 10

-- A loop's rows outlive a commit and a rollback, also in a procedure that it calls.
CREATE PROCEDURE add_one(INOUT n int) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO t VALUES (n); COMMIT; n := -n; END $$;
> CREATE PROCEDURE
DO $$
DECLARE r record; n int;
BEGIN
  INSERT INTO t VALUES (12);
  FOR r IN SELECT a FROM t ORDER BY a LOOP
    ROLLBACK;
    n := r.a + 100;
    CALL add_one(n);
    ASSERT n < 0;
  END LOOP;
END $$;
> DO
SELECT * FROM t ORDER BY a;
> a int4
> 2
> 4
> 10
> 102
> 104
> 110
> 112

-- Others see each commit, and its locks are gone.
b: SELECT pg_advisory_lock(1);
> pg_advisory_lock void
>
c& DO $$ BEGIN UPDATE t SET a = 3 WHERE a = 2; COMMIT; PERFORM pg_advisory_xact_lock(1); END $$;
DELETE FROM t WHERE a = 3;
> DELETE 1
b: SELECT pg_advisory_unlock(1);
> pg_advisory_unlock bool
> t
c: wait;
> DO

-- Settings, temporary tables and deferred checks end as with any commit.
CREATE TABLE child (a int REFERENCES t DEFERRABLE INITIALLY DEFERRED);
> CREATE TABLE
DO $$ BEGIN INSERT INTO child VALUES (-1); COMMIT; RAISE NOTICE 'not reached'; END $$;
> ERROR 23503
DO $$
DECLARE id bigint := txid_current();
BEGIN
  SET LOCAL app.a = 'local';
  SET app.b = 'kept';
  CREATE TEMP TABLE scratch (a int) ON COMMIT DROP;
  COMMIT;
  SET app.b = 'undone';
  ROLLBACK;
  ASSERT current_setting('app.a', true) IS DISTINCT FROM 'local' AND current_setting('app.b') = 'kept';
  ASSERT to_regclass('scratch') IS NULL AND txid_current() <> id;
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;
  COMMIT AND CHAIN;
  ASSERT current_setting('transaction_isolation') = 'repeatable read';
END $$;
> DO

-- Not in a block, a function, or the part of a block that has handlers.
BEGIN;
> BEGIN
CALL evens(1);
> ERROR 2D000
ROLLBACK;
> ROLLBACK
CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql AS $$ BEGIN CALL evens(1); END $$;
> CREATE FUNCTION
SELECT f();
> ERROR 2D000
DO $$ BEGIN COMMIT; EXCEPTION WHEN division_by_zero THEN NULL; END $$;
> ERROR 2D000
DO $$ BEGIN PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN COMMIT; END $$;
> DO

-- A chain keeps its modes even if a link fails.
BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY;
> BEGIN
COMMIT AND CHAIN;
> COMMIT
SELECT 1 / 0;
> ERROR 22012
COMMIT AND CHAIN;
> ROLLBACK
SELECT current_setting('transaction_isolation'), current_setting('transaction_read_only');
> current_setting text | current_setting text
> repeatable read | on
ROLLBACK;
> ROLLBACK
