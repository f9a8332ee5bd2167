CREATE TABLE t (id int, line int, hours int4range, EXCLUDE USING gist (line WITH =, hours WITH &&));
> ERROR 42704
CREATE EXTENSION btree_gist;
> CREATE EXTENSION
CREATE TABLE t (id int, line int, hours int4range, EXCLUDE USING gist (hours WITH &&, line WITH =) WHERE (id > 0));
> CREATE TABLE
INSERT INTO t VALUES (1, 1, '[1,3)'), (2, 1, '[3,5)'), (3, 2, '[1,9)'), (0, 1, '[1,9)'), (4, 1, 'empty'), (5, 1, NULL), (6, NULL, '[1,9)'), (7, NULL, '[1,9)');
> INSERT 0 8
INSERT INTO t VALUES (8, 1, '[4,)');
> ERROR 23P01
INSERT INTO t VALUES (8, 3, '[1,3)'), (9, 3, '[2,4)');
> ERROR 23P01
UPDATE t SET hours = '[1,4)' WHERE id = 1;
> ERROR 23P01
UPDATE t SET hours = '[0,3)' WHERE id = 1;
> UPDATE 1
INSERT INTO t VALUES (8, 1, '[4,)'), (9, 1, '[5,6)') ON CONFLICT DO NOTHING;
> INSERT 0 1
INSERT INTO t VALUES (8, 1, '[4,)') ON CONFLICT ON CONSTRAINT t_hours_line_excl DO UPDATE SET id = 1;
> ERROR 42809
SELECT id FROM t WHERE id > 0 AND hours = '[3,5)' AND line = 1;
> id int4
> 2
ALTER TABLE t ADD EXCLUDE USING gist (hours WITH &&);
> ERROR 23P01
ALTER TABLE t ALTER line TYPE bigint;
> ALTER TABLE
CREATE TABLE copied (LIKE t INCLUDING ALL);
> CREATE TABLE
BEGIN;
> BEGIN
INSERT INTO t VALUES (10, 5, '[1,3)');
> INSERT 0 1
b& INSERT INTO t VALUES (11, 5, '[2,4)');
COMMIT;
> COMMIT
b: wait;
> ERROR 23P01
CREATE TABLE d (a int, b int, EXCLUDE USING gist (int4range(a, b) WITH &&) DEFERRABLE INITIALLY DEFERRED);
> CREATE TABLE
INSERT INTO d VALUES (1, 3), (3, 5);
> INSERT 0 2
UPDATE d SET a = a + 1, b = b + 1;
> UPDATE 2
BEGIN;
> BEGIN
UPDATE d SET b = 9;
> UPDATE 2
COMMIT;
> ERROR 23P01
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'x' ORDER BY 1;
> conname name | pg_get_constraintdef text
> copied_hours_line_excl | EXCLUDE USING gist (hours WITH &&, line WITH =) WHERE ((id > 0))
> d_int4range_excl | EXCLUDE USING gist (int4range(a, b) WITH &&) DEFERRABLE INITIALLY DEFERRED
> t_hours_line_excl | EXCLUDE USING gist (hours WITH &&, line WITH =) WHERE ((id > 0))
-- A foreign key does not look for children in such an index.
CREATE TABLE lines (id int PRIMARY KEY);
> CREATE TABLE
CREATE TABLE uses (line int REFERENCES lines, hours int4range, EXCLUDE USING gist (line WITH =, hours WITH &&));
> CREATE TABLE
INSERT INTO lines VALUES (1);
> INSERT 0 1
INSERT INTO uses VALUES (1, '[1,2)');
> INSERT 0 1
DELETE FROM lines;
> ERROR 23503
-- Nor in an inverted one.
CREATE EXTENSION pg_trgm;
> CREATE EXTENSION
CREATE TABLE crews (name text PRIMARY KEY);
> CREATE TABLE
CREATE TABLE shifts (crew text REFERENCES crews);
> CREATE TABLE
CREATE INDEX ON shifts USING gin (crew gin_trgm_ops);
> CREATE INDEX
INSERT INTO crews VALUES ('north');
> INSERT 0 1
INSERT INTO shifts VALUES ('north');
> INSERT 0 1
DELETE FROM crews;
> ERROR 23503
