-- Rule 5: with a conflict of each kind in place, whatever leaves them no worse succeeds, changes of schema included.
-- @depot
CREATE VIEW listed AS SELECT kind, count(*) FROM siding.conflicts GROUP BY 1 ORDER BY 1;
CREATE DOMAIN depth AS int;
CREATE TABLE t (id int PRIMARY KEY, name text, low int, high int, depth depth, needed int, note text, CONSTRAINT ordered CHECK (low <= high));
CREATE UNIQUE INDEX names ON t (lower(name)) WHERE low > 0;
CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES t ON DELETE SET NULL ON UPDATE CASCADE, note text);
INSERT INTO t VALUES (1, 'one', 1, 9, 1, 1), (2, 'two', 1, 9, 1, 1);
-- @sync
UPDATE t SET low = 6 WHERE id = 1; DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (3, 'Three', 1, 9, 1, 1);
ALTER DOMAIN depth ADD CHECK (VALUE > 0); ALTER TABLE t ALTER needed SET NOT NULL;
-- @tablet
UPDATE t SET high = 4 WHERE id = 1; INSERT INTO child VALUES (1, 2); INSERT INTO t VALUES (3, 'THREE', 1, 9, -1, NULL);
-- @sync
-- @depot
TABLE listed;
--> check | 2
--> foreign_key | 1
--> not_null | 1
--> unique | 4

-- An ORM writes every column, changed or not.
UPDATE t SET id = id, name = name, low = low, high = high, needed = needed, note = 'saved';
UPDATE child SET id = 1, parent = 2, note = 'saved';
INSERT INTO child VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET parent = excluded.parent, note = 'upserted';
MERGE INTO t USING (VALUES (3)) AS v (id) ON t.id = v.id WHEN MATCHED THEN UPDATE SET note = 'merged';
INSERT INTO child VALUES (2, 3);
UPDATE t SET depth = depth;

ALTER TABLE t RENAME low TO least;
ALTER TABLE t RENAME name TO title;
ALTER TABLE t RENAME TO things;
ALTER TABLE things RENAME CONSTRAINT ordered TO in_order;
ALTER TABLE things ALTER needed SET DEFAULT 1, ALTER needed SET NOT NULL, DROP note;
ALTER TABLE things ADD token uuid DEFAULT gen_random_uuid();
ALTER TABLE things ALTER id TYPE bigint;
ALTER TABLE things ALTER high TYPE bigint;
ALTER TABLE things ALTER needed TYPE bigint;
ALTER TABLE things ALTER title TYPE varchar(50);
ALTER TABLE child ALTER parent TYPE bigint;
ALTER TABLE child ALTER CONSTRAINT child_parent_fkey DEFERRABLE;
CREATE INDEX ON things (id, high);
REINDEX TABLE things;
TABLE listed;
--> check | 2
--> foreign_key | 1
--> not_null | 1
--> unique | 4

-- A new constraint, or a new type, must not add to them.
CREATE UNIQUE INDEX ON things (id);
--> ERROR 23505
ALTER TABLE things ALTER id TYPE int USING 7;
--> ERROR 23505
ALTER TABLE things ALTER high TYPE int USING 0;
--> ERROR 23514
ALTER TABLE things ALTER needed TYPE int USING NULL;
--> ERROR 23502
ALTER TABLE child ALTER parent TYPE int USING 8;
--> ERROR 23503
-- @sync
-- @tablet
TABLE listed;
--> check | 2
--> foreign_key | 1
--> not_null | 1
--> unique | 4

-- The list is that of the query's snapshot, whatever is repaired, merged or checked in the background after it.
-- @depot reader
BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM siding.conflicts;
--> 8
-- @depot
DELETE FROM child; DELETE FROM things; INSERT INTO child VALUES (7);
-- @tablet
INSERT INTO child VALUES (7);
-- @sync
-- @depot
TABLE listed;
--> unique | 2
SELECT pg_sleep(2.5);
-- @depot reader
SELECT count(*) FROM siding.conflicts;
--> 8
COMMIT;

-- A tablet lists what a scope brings when it is given it, and no longer when it is taken away.
-- @depot
DELETE FROM child; CREATE TABLE sites (id int PRIMARY KEY, region int, next int REFERENCES sites);
SELECT siding.set_scope_column('sites', 'region');
-- @sync
INSERT INTO sites VALUES (1, 4, NULL), (2, 4, NULL), (3, 3, 2);
-- @tablet
INSERT INTO sites VALUES (1, 3);
-- @sync
TABLE listed;
--> foreign_key | 1
-- @depot
SELECT siding.set_scopes('tablet', ARRAY['3', '4']);
-- @sync
-- @sync
-- @tablet
TABLE listed;
--> unique | 2
SELECT pg_sleep(2.5);
-- @depot
SELECT siding.set_scopes('tablet', ARRAY['3']);
-- @sync
-- @sync
-- @tablet
TABLE listed;
--> foreign_key | 1
