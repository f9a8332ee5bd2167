-- Tables are given scopes when they have rows, which tablets hold and are editing.
-- @depot
CREATE TABLE defects (id int PRIMARY KEY, region int, crew int, note text, spare text);
CREATE TABLE readings (id int PRIMARY KEY, defect int REFERENCES defects, value int);
CREATE TABLE photos (id int PRIMARY KEY, reading int REFERENCES readings);
CREATE VIEW held AS SELECT (SELECT string_agg(id || note, ' ' ORDER BY id) FROM defects) AS defects,
    (SELECT array_agg(id ORDER BY id) FROM readings) AS readings, (SELECT array_agg(id ORDER BY id) FROM photos) AS photos;
INSERT INTO defects VALUES (1, 3, 4, 'a', 'x'), (2, 4, 3, 'b', 'x'), (3, 4, 4, 'c', 'x'), (4, 3, 3, 'd', 'x'), (5, 3, 3, 'e', 'x');
INSERT INTO readings VALUES (1, 1), (2, 2); INSERT INTO photos VALUES (1, 1), (2, 2);
-- @sync
-- @tablet
UPDATE defects SET note = 'late' WHERE id = 2; DELETE FROM defects WHERE id = 3; UPDATE defects SET region = 4 WHERE id = 4;
INSERT INTO readings VALUES (3, 2);
-- @depot2
-- @take
SELECT siding.set_scope_column('defects', 'region', freeze => true);
-- @depot
BEGIN;
UPDATE defects SET note = 'own' WHERE id = 1; UPDATE defects SET note = note WHERE id = 2; DELETE FROM defects WHERE id = 5;
INSERT INTO defects VALUES (6, 4, 4, 'f');
SELECT siding.set_scope_parent('photos', 'reading'), siding.set_scope_parent('readings', 'defect');
INSERT INTO readings VALUES (4, 1);
SELECT siding.set_scope_column('defects', 'region', freeze => true);
COMMIT;
-- @sync
-- @sync
TABLE held;
--> 1own 2late 4d 6f | {1,2,3,4} | {1,2}
SELECT count(*) FROM siding.conflicts;
--> 0
-- @tablet
TABLE held;
--> 1own | {1,4} | {1}
-- @tablet4
TABLE held;
--> 2late 4d 6f | {2,3} | {2}

-- Another rule moves them again.
-- @depot
-- @take
SELECT siding.set_scope_column('defects', 'crew'); ALTER TABLE defects DROP spare;
-- @sync
SELECT count(*) FROM siding.conflicts;
--> 0
-- @tablet
TABLE held;
--> 2late 4d | {2,3} | {2}
-- @tablet4
TABLE held;
--> 1own 6f | {1,4} | {1}

-- A moved value is no late write to a column that is dropped meanwhile.
-- @depot
CREATE TABLE crews (region int, spare text); INSERT INTO crews VALUES (3, 'x');
-- @sync
SELECT siding.set_scope_column('crews', 'region', freeze => true);
-- @depot2
-- @take
ALTER TABLE crews DROP spare;
-- @sync
SELECT kind, row_data->>'column', siding.dismiss(row_id) FROM siding.conflicts;
--> removed | spare | t
