-- @depot
CREATE TABLE settings (id int PRIMARY KEY, name text CONSTRAINT names UNIQUE, value text, region int NOT NULL DEFAULT 3);
CREATE INDEX by_value ON settings (value);
CREATE VIEW shown AS SELECT (SELECT count(*) FROM settings), string_agg(name || '=' || value, ',' ORDER BY name) FROM settings;
CREATE VIEW listed AS SELECT kind, row_data->>'name' AS name, row_data->>'value' AS value FROM siding.conflicts WHERE kind <> 'removed' ORDER BY 1, 2, 3;
SELECT siding.set_duplicates('by_value', 'set_aside');
--> ERROR 22023
SELECT siding.set_duplicates('settings', 'set_aside');
--> ERROR 22023
SELECT siding.set_duplicates('names', 'drop');
--> ERROR 22023
SELECT siding.set_duplicates('names', 'set_aside');
SELECT siding.set_duplicates('settings_pkey', 'set_aside');
--> ERROR 0A000
CREATE TABLE uses (setting int REFERENCES settings);
--> ERROR 0A000
SELECT siding.set_scope_column('settings', 'region');
--> ERROR 0A000
CREATE TABLE trees (id int PRIMARY KEY, up int REFERENCES trees);
SELECT siding.set_duplicates('trees_pkey', 'set_aside');
--> ERROR 0A000
ALTER TABLE settings RENAME CONSTRAINT names TO "one name";
TABLE siding.rules;
--> one name | duplicates | set_aside
SELECT rtrim(siding.dump_rules(), E'\n');
--> SELECT siding.set_duplicates('public."one name"', 'set_aside');
-- @sync

-- Queries see the first inserted, whichever way they read. The others are listed, with their late edits.
-- @tablet
INSERT INTO settings VALUES (11, 'a', 't'), (12, 'b', 't'), (13, 'c', 't'), (14, 'd', 't'), (15, NULL, 't');
-- @depot2
INSERT INTO settings VALUES (21, 'a', 'two'), (22, 'b', 'two'), (23, 'c', 'two'), (25, NULL, 'two');
-- @depot
INSERT INTO settings VALUES (1, 'a', 'one'), (4, 'd', 'one');
UPDATE settings SET value = 'edited' WHERE name = 'a';
-- @sync
TABLE shown;
--> 6 | a=t,b=t,c=t,d=t
SELECT min(id), (SELECT array_agg(id) FROM settings WHERE value = 'two'), (SELECT count(*) FROM settings WHERE id = 1) FROM settings;
--> 11 | {25} | 0
TABLE listed;
--> unique | a | edited
--> unique | a | two
--> unique | b | two
--> unique | c | two
--> unique | d | one
INSERT INTO settings VALUES (5, 'a', 'new');
--> ERROR 23505
INSERT INTO settings VALUES (5, 'a', 'new') ON CONFLICT (name) DO UPDATE SET value = excluded.value RETURNING id;
--> 11

-- They go when they are discarded, or when the visible row loses the key.
SELECT siding.discard(_row_id) FROM settings WHERE name = 'a';
--> f
SELECT siding.discard(row_id), siding.discard(row_id) FROM siding.conflicts WHERE row_data->>'value' = 'edited';
--> t | f
DELETE FROM settings WHERE name = 'b' RETURNING id;
--> 12
UPDATE settings SET name = 'e' WHERE name = 'c' RETURNING id;
--> 13
-- @sync
-- @tablet
TABLE shown;
--> 5 | a=new,d=t,e=t
TABLE listed;
--> unique | a | two
--> unique | d | one

-- One that the deleter never had takes the place.
INSERT INTO settings VALUES (16, 'f', 't');
-- @depot
INSERT INTO settings VALUES (6, 'f', 'one');
-- @tablet
DELETE FROM settings WHERE name IN ('e', 'f');
-- @sync
TABLE shown;
--> 5 | a=new,d=t,f=one

-- 'keep' shows them again, and a rebuild of the table leaves them listed.
-- @depot
BEGIN;
SELECT siding.set_duplicates('"one name"', 'keep');
SELECT count(*) FROM settings;
--> 7
ROLLBACK;
BEGIN;
CREATE TABLE rebuilt AS TABLE settings;
DROP TABLE settings CASCADE;
COMMIT;
TABLE listed;
--> schema | a | two
--> schema | d | one
