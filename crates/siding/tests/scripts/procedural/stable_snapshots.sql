-- A stable function reads the snapshot of the statement that calls it, whatever kind of statement that is.
CREATE TABLE known (n int);
> CREATE TABLE
CREATE FUNCTION is_known(int) RETURNS bool STABLE LANGUAGE sql AS 'SELECT EXISTS (SELECT FROM known WHERE n = $1)';
> CREATE FUNCTION
CREATE FUNCTION how_many() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM known';
> CREATE FUNCTION
CREATE TABLE t (n int);
> CREATE TABLE
INSERT INTO t VALUES (1);
> INSERT 0 1
BEGIN;
> BEGIN
INSERT INTO known VALUES (1);
> INSERT 0 1
ALTER TABLE t ADD CHECK (is_known(n));
> ALTER TABLE
INSERT INTO known VALUES (2);
> INSERT 0 1
COPY t FROM STDIN WHERE is_known(n);
< 2
< 3
> COPY 1
DELETE FROM known;
> DELETE 2
ALTER TABLE t ADD CHECK (is_known(n + 0));
> ERROR 23514
ROLLBACK;
> ROLLBACK
DO $$ BEGIN INSERT INTO known VALUES (1); ALTER TABLE t ADD seen bigint DEFAULT how_many(); END $$;
> DO
CREATE FUNCTION migrate() RETURNS void LANGUAGE sql AS 'INSERT INTO known VALUES (2); ALTER TABLE t ADD later bigint DEFAULT how_many()';
> CREATE FUNCTION
SELECT migrate();
> migrate void
> NULL
SELECT * FROM t;
> n int4 | seen int8 | later int8
> 1 | 1 | 2
-- COPY's own rows are not in its snapshot.
CREATE TABLE counted (n int, before bigint);
> CREATE TABLE
CREATE FUNCTION counted() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM counted';
> CREATE FUNCTION
ALTER TABLE counted ALTER before SET DEFAULT counted();
> ALTER TABLE
COPY counted (n) FROM STDIN;
< 1
< 2
> COPY 2
SELECT * FROM counted ORDER BY n;
> n int4 | before int8
> 1 | 0
> 2 | 0
-- A deferred trigger sees the last statement's writes.
CREATE FUNCTION must_be_known() RETURNS trigger STABLE LANGUAGE plpgsql AS $$
BEGIN IF NOT is_known(NEW.n) THEN RAISE 'unknown'; END IF; RETURN NULL; END $$;
> CREATE FUNCTION
CREATE CONSTRAINT TRIGGER must AFTER INSERT ON t DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION must_be_known();
> CREATE TRIGGER
DO $$ BEGIN INSERT INTO t VALUES (9); INSERT INTO known VALUES (9); END $$;
> DO
BEGIN; INSERT INTO t VALUES (10); INSERT INTO known VALUES (10); COMMIT;
> BEGIN
> INSERT 0 1
> INSERT 0 1
> COMMIT
