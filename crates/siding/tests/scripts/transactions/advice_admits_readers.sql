-- A change that alters nothing that queries read keeps no reader out, and advice no writer either.
CREATE TABLE answers (id int PRIMARY KEY, n int);
> CREATE TABLE
ALTER TABLE answers ADD CONSTRAINT positive CHECK (n > 0) NOT VALID;
> ALTER TABLE
CREATE FUNCTION same() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
> CREATE FUNCTION
CREATE TRIGGER same BEFORE INSERT ON answers FOR EACH ROW EXECUTE FUNCTION same();
> CREATE TRIGGER
b: SET lock_timeout = '20s';
> SET
b: BEGIN;
> BEGIN
b: INSERT INTO answers VALUES (1, 1);
> INSERT 0 1
BEGIN;
> BEGIN
ALTER TABLE answers ALTER n SET STATISTICS 100, ALTER n SET (n_distinct = 5);
> ALTER TABLE
ALTER TABLE answers SET (fillfactor = 70), CLUSTER ON answers_pkey;
> ALTER TABLE
ALTER INDEX answers_pkey SET (fillfactor = 70);
> ALTER INDEX
c: INSERT INTO answers VALUES (2, 2);
> INSERT 0 1
c: UPDATE answers SET n = 3;
> UPDATE 1
COMMIT;
> COMMIT
b: UPDATE answers SET n = n + 1;
> UPDATE 2
b: COMMIT;
> COMMIT
TABLE answers ORDER BY id;
> id int4 | n int4
> 1 | 2
> 2 | 4
SELECT n FROM answers WHERE id = 1;
> n int4
> 2
SELECT attstattarget FROM pg_attribute WHERE attrelid = 'answers'::regclass AND attname = 'n';
> attstattarget int4
> 100
BEGIN;
> BEGIN
ALTER TABLE answers VALIDATE CONSTRAINT positive;
> ALTER TABLE
ALTER TABLE answers DISABLE TRIGGER same;
> ALTER TABLE
b: SELECT count(*) FROM answers;
> count int8
> 2
b& INSERT INTO answers VALUES (3, 3);
COMMIT;
> COMMIT
b: wait;
> INSERT 0 1
BEGIN;
> BEGIN
ALTER TABLE answers ALTER n SET STATISTICS 200;
> ALTER TABLE
b& ALTER TABLE answers ALTER n SET NOT NULL;
COMMIT;
> COMMIT
b: wait;
> ALTER TABLE
SELECT attstattarget, attnotnull FROM pg_attribute WHERE attrelid = 'answers'::regclass AND attname = 'n';
> attstattarget int4 | attnotnull bool
> 200 | t
