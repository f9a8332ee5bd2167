-- A held cursor's query runs to its end at the commit. The deferred triggers that it sets off still fire.
CREATE TABLE t (id int);
> CREATE TABLE
CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE check_violation; END $$;
> CREATE FUNCTION
CREATE CONSTRAINT TRIGGER positive AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.id < 0) EXECUTE FUNCTION refuse();
> CREATE TRIGGER
CREATE FUNCTION add(int) RETURNS int LANGUAGE sql AS 'INSERT INTO t VALUES ($1) RETURNING id';
> CREATE FUNCTION
BEGIN;
> BEGIN
DECLARE c CURSOR WITH HOLD FOR SELECT add(-i) FROM generate_series(1, 2) i;
> DECLARE CURSOR
COMMIT;
> ERROR 23514 check_violation
SELECT count(*) FROM t;
> count int8
> 0
