-- What docs/lost-updates.md does not show.
-- @depot
CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL, note text, safe bool, mm text);
SELECT siding.set_scope_column('defects', 'region');
INSERT INTO defects SELECT i, 3, 'open', false, '1' FROM generate_series(1, 20) i;
CREATE VIEW lost AS SELECT kind, row_data FROM siding.lost_updates ORDER BY row_data->'id', written_at, kind;
-- @sync

-- A value that was knowingly replaced is not lost, whoever hears of it first. Nor is one that equals the shown one.
-- @tablet
UPDATE defects SET note = 'first' WHERE id = 1;
-- @sync
-- @depot2
UPDATE defects SET note = 'second' WHERE id = 1;
UPDATE defects SET note = 'third' WHERE id = 1;
UPDATE defects SET note = 'same' WHERE id = 2;
-- @depot
UPDATE defects SET note = 'fourth' WHERE id = 1;
UPDATE defects SET note = 'same' WHERE id = 2;
-- @sync
TABLE lost;
--> update_update | {"id": 1, "note": "third"}

-- Entries outlast later updates, also by the loser. The two equal values are replaced together.
-- @depot2
UPDATE defects SET note = 'fifth' WHERE id <= 2;
-- @tablet
UPDATE defects SET note = 'sixth' WHERE id = 1;
-- @sync
TABLE lost;
--> update_update | {"id": 1, "note": "third"}
--> update_update | {"id": 1, "note": "fifth"}
-- @tablet4
TABLE lost;
--> nothing

-- They follow their row to another scope.
-- @depot
UPDATE defects SET region = 4 WHERE id = 1;
-- @sync
-- @tablet
TABLE lost;
--> nothing
-- @tablet4
SELECT row_data->>'note', siding.row_data(row_id)->>'note' FROM siding.lost_updates;
--> third | sixth
--> fifth | sixth

-- A transaction sees what it has ended, and can take that back.
BEGIN;
SAVEPOINT s;
SELECT siding.dismiss_update(_row_id::text) FROM defects;
--> t
SELECT siding.dismiss_update(_row_id), (SELECT count(*) FROM lost) FROM defects;
--> f | 0
ROLLBACK TO s;
UPDATE defects SET note = 'third';
TABLE lost;
--> update_update | {"id": 1, "note": "fifth"}
DELETE FROM defects;
TABLE lost;
--> nothing
ROLLBACK;
SELECT siding.dismiss(_row_id), siding.dismiss_update(_row_id, now()), siding.dismiss_update(gen_random_uuid()) FROM defects;
--> f | f | f
BEGIN READ ONLY;
SELECT siding.dismiss_update(_row_id) FROM defects;
--> ERROR 25006
ROLLBACK;
SELECT siding.dismiss_update(row_id, written_at) FROM siding.lost_updates WHERE row_data->>'note' = 'third';
-- @sync
-- @depot
SELECT row_data FROM siding.lost_updates WHERE row_id = ANY (ARRAY(SELECT _row_id FROM defects UNION ALL SELECT _row_id FROM defects));
--> {"id": 1, "note": "fifth"}
SELECT count(*) FROM siding.lost_updates WHERE row_id IS NULL OR row_id = NULL;
--> 0
DELETE FROM defects WHERE id = 1;
-- @sync
-- @tablet4
TABLE lost;
--> nothing

-- What counts as a repeat.
-- @depot
UPDATE defects SET note = repeat('x', 24 + id) WHERE id IN (8, 9);
-- @sync
UPDATE defects SET safe = true WHERE id BETWEEN 3 AND 7 OR id = 10;
UPDATE defects SET note = 'short' WHERE id IN (8, 9);
-- @tablet
UPDATE defects SET safe = false WHERE id = 3;
UPDATE defects SET safe = coalesce(NULL, safe), mm = '2' WHERE id = 4;
UPDATE defects d SET (safe, mm) = (SELECT d.safe, '2') WHERE id = 5;
INSERT INTO defects VALUES (6, 3, 'open', false, '2') ON CONFLICT (id) DO UPDATE SET (note, safe, mm) = (excluded.note, excluded.safe, excluded.mm);
MERGE INTO defects d USING (VALUES (7, false)) s (id, safe) ON d.id = s.id WHEN MATCHED THEN UPDATE SET safe = s.safe, mm = '2';
UPDATE defects SET note = repeat('x', 24 + id), mm = '2' WHERE id IN (8, 9);
UPDATE defects d SET safe = (SELECT d.safe), mm = '2' WHERE id = 10;
-- @sync
TABLE lost;
--> update_unchanged | {"id": 6, "safe": false}
--> update_unchanged | {"id": 7, "safe": false}
--> update_unchanged | {"id": 8, "note": "xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx"}
--> update_unchanged | {"id": 9, "note": {"unchanged": true}}
UPDATE defects SET safe = false, note = repeat('x', 24 + id) WHERE id BETWEEN 6 AND 9;
-- @sync
-- @depot
UPDATE defects SET safe = true, note = 'seen' WHERE id BETWEEN 6 AND 9;
-- @sync
TABLE lost;
--> nothing

-- A delete ends only what it has seen. The row's other entry is dismissed by itself.
-- @tablet
UPDATE defects SET note = 'cracked', mm = '9' WHERE id = 11;
-- @depot
UPDATE defects SET note = 'ok' WHERE id = 11;
DELETE FROM defects WHERE id = 11;
-- @sync
SELECT kind, row_data, siding.dismiss(row_id) FROM siding.conflicts;
--> update_delete | {"id": 11, "mm": "9"} | t
-- @sync
-- @tablet
SELECT row_data, siding.row_data(row_id) IS NULL, siding.dismiss_update(row_id) FROM siding.lost_updates;
--> {"id": 11, "note": "cracked"} | t | t
-- @sync

-- A lost value follows a rename, and a change of type that it was written before.
UPDATE defects SET mm = '07' WHERE id IN (12, 13);
UPDATE defects SET mm = '1', note = 'measured' WHERE id IN (14, 15);
-- @depot
ALTER TABLE defects ALTER mm TYPE int USING mm::int;
ALTER TABLE defects RENAME mm TO depth;
UPDATE defects SET depth = id - 5 WHERE id IN (12, 13, 14);
-- @sync
TABLE lost;
--> update_update | {"id": 13, "depth": 7}
--> update_unchanged | {"id": 14, "depth": 1}

-- A rewrite neither ends an entry nor makes one. It cannot convert the values.
ALTER TABLE defects ALTER depth TYPE bigint USING depth + id;
-- @sync
-- @tablet
TABLE lost;
--> update_update | {"id": 13, "depth": "07"}
--> update_unchanged | {"id": 14, "depth": "1"}

-- A drop ends only what it has seen, too.
UPDATE defects SET depth = 100 WHERE id = 16;
-- @depot
UPDATE defects SET depth = 200 WHERE id = 16;
ALTER TABLE defects DROP depth;
-- @sync
TABLE lost;
--> update_update | {"id": 16, "depth": 100}
-- @tablet
UPDATE defects SET note = 'last words' WHERE id = 17;
-- @depot
UPDATE defects SET note = 'closed' WHERE id = 17;
DROP TABLE defects;
-- @sync
-- The rewrite counts as a copy, and the 100 came after it.
SELECT table_name, row_data, siding.dismiss_update(row_id) FROM siding.lost_updates;
--> defects | {"id": 16, "depth": 100} | t
--> defects | {"id": 17, "note": "last words"} | t
SELECT kind, row_data->>'column', siding.dismiss(row_id) FROM siding.conflicts ORDER BY 2;
--> removed | depth | t
--> removed | NULL | t

-- Policies.
CREATE TABLE "odd's" (a int, "b c" int, twice int GENERATED ALWAYS AS (2 * a) STORED);
INSERT INTO "odd's" VALUES (0, 0);
-- @sync
UPDATE "odd's" SET a = 1, "b c" = 1;
-- @tablet
UPDATE "odd's" SET a = 2, "b c" = 2;
SELECT siding.set_merge('"odd''s"', 'quiet');
--> ERROR 42501
-- @sync
-- @depot
SELECT siding.set_merge('"odd''s"', 'quiet');
TABLE lost;
--> nothing
SELECT siding.set_merge('"odd''s"', 'b c', 'review');
BEGIN;
SELECT siding.set_merge('"odd''s"', 'a', 'latest');
ROLLBACK;
-- @sync
-- @tablet
SELECT kind, row_data FROM siding.conflicts;
--> update_update | {"b c": 1}
SELECT object, rule, value FROM siding.rules;
--> odd's | merge | quiet
--> odd's.b c | merge | review
SELECT string_to_table(rtrim(siding.dump_rules(), E'\n'), E'\n');
--> SELECT siding.set_merge('public."odd''s"', 'quiet');
--> SELECT siding.set_merge('public."odd''s"', 'b c', 'review');
SELECT count(*) FROM siding.check();
--> 0
-- @depot
SELECT siding.set_merge('"odd''s"', 'a', 'sum');
--> ERROR 22023
SELECT siding.set_merge('"odd''s"', 'first');
--> ERROR 22023
SELECT siding.set_merge('"odd''s"', 'twice', 'quiet');
--> ERROR 22023
SELECT siding.set_merge('lost', 'quiet');
--> ERROR 22023
SELECT siding.set_merge('"odd''s"', 'z', 'quiet');
--> ERROR 42703
SELECT siding.set_merge('"odd''s"', NULL, 'quiet');
--> ERROR 22004
TRUNCATE "odd's";
-- @sync
-- @tablet
TABLE lost;
--> nothing
