-- Storage parameters and operator classes change nothing, but are checked.
CREATE TABLE t (a int, b varchar(9), j jsonb, l int[]) WITH (fillfactor = 70, toast.autovacuum_enabled = off, oids = false);
> CREATE TABLE
CREATE TABLE bad (a int) WITH (fill_factor = 70);
> ERROR 22023
CREATE TABLE bad (a int) WITH (fillfactor = 5);
> ERROR 22023
CREATE TABLE bad (a int) WITH (fillfactor = 50, fillfactor = 60);
> ERROR 22023
CREATE TABLE bad (a int) WITH (oids = true);
> ERROR 0A000
ALTER TABLE t SET (autovacuum_vacuum_scale_factor = 0.01, autovacuum_freeze_max_age = 200000);
> ALTER TABLE
ALTER TABLE t SET (autovacuum_enabled = maybe);
> ERROR 22023
CREATE INDEX ON t (a) WITH (fastupdate = on);
> ERROR 22023
CREATE INDEX ON t (a int4_ops, b varchar_pattern_ops, b text_pattern_ops) WITH (deduplicate_items = off);
> CREATE INDEX
CREATE INDEX ON t USING gin (j jsonb_path_ops, l) WITH (fastupdate = on);
> CREATE INDEX
CREATE INDEX ON t USING brin (a int4_minmax_ops);
> CREATE INDEX
CREATE INDEX ON t (a no_such_ops);
> ERROR 42704
CREATE INDEX ON t (a text_ops);
> ERROR 42804
CREATE INDEX ON t (j jsonb_path_ops);
> ERROR 42704
CREATE INDEX ON t USING gin (a);
> ERROR 42704
CREATE INDEX ON t USING hash (a, b);
> ERROR 0A000
CREATE INDEX ON t USING brin (a DESC);
> ERROR 0A000
CREATE MATERIALIZED VIEW keyless AS SELECT a FROM t;
> SELECT 0
REFRESH MATERIALIZED VIEW CONCURRENTLY keyless;
> ERROR 55000

-- A new label cannot be used until it is committed.
CREATE TYPE mood AS ENUM ('sad');
> CREATE TYPE
BEGIN;
> BEGIN
ALTER TYPE mood ADD VALUE 'glad';
> ALTER TYPE
SELECT enum_first(NULL::mood), 'sad'::mood;
> enum_first user | mood user
> sad | sad
SAVEPOINT s;
> SAVEPOINT
SELECT 'glad'::mood;
> ERROR 55P04
ROLLBACK TO s;
> ROLLBACK
SELECT enum_range(NULL::mood);
> ERROR 55P04
ROLLBACK TO s;
> ROLLBACK
COMMIT;
> COMMIT
SELECT enum_range(NULL::mood), enum_range('glad'::mood, NULL), enum_range(NULL, 'sad'::mood);
> enum_range user | enum_range user | enum_range user
> {sad,glad} | {glad} | {sad}

SELECT b COLLATE "C" < b COLLATE "POSIX" FROM t;
> ERROR 42P21
SELECT upper(b COLLATE "C") || 'x' IN ('a' COLLATE "POSIX") FROM t;
> ERROR 42P21
SELECT length(b COLLATE "C") = length(b COLLATE "POSIX") AS same, b COLLATE "C" < b COLLATE "C" AS less FROM t;
> same bool | less bool
CREATE TABLE bad (a text COLLATE "nonsense");
> ERROR 42704
SELECT 1_000;
> ERROR 42601
SELECT 0x10;
> ERROR 42601
SELECT * FROM (SELECT 1);
> ERROR 42601
SELECT a FROM t ORDER BY a FETCH FIRST NULL ROWS WITH TIES;
> ERROR 2201W
CREATE TABLE counted (id int GENERATED ALWAYS AS IDENTITY);
> CREATE TABLE
ALTER SEQUENCE counted_id_seq OWNED BY NONE;
> ERROR 0A000
BEGIN;
> BEGIN
CREATE TEMP TABLE parent (id int PRIMARY KEY) ON COMMIT DELETE ROWS;
> CREATE TABLE
CREATE TEMP TABLE child (id int REFERENCES parent);
> CREATE TABLE
COMMIT;
> ERROR 0A000
