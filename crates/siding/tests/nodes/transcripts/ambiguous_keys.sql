-- A tablet that foretells another tablet's keys gets none of their children.
-- @depot
CREATE TABLE defects (id int PRIMARY KEY, region int, line int);
CREATE TABLE readings (id int PRIMARY KEY, defect int REFERENCES defects ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE photos (id int PRIMARY KEY, reading int REFERENCES readings ON DELETE CASCADE);
SELECT siding.set_scope_column('defects', 'region'), siding.set_scope_parent('readings', 'defect'), siding.set_scope_parent('photos', 'reading');
CREATE VIEW orphans AS SELECT row_id, (row_data->>'id')::int AS id FROM siding.conflicts WHERE kind = 'foreign_key';
-- @sync
-- @tablet
INSERT INTO defects SELECT id, 3, 3 FROM generate_series(1, 6) id; SELECT pg_sleep(0.01);
-- @tablet4
INSERT INTO defects SELECT id, 4, 4 FROM generate_series(1, 6) id;
INSERT INTO readings SELECT id, id FROM generate_series(1, 5) id;
-- @sync

-- A depot refuses them new children. Only the parents are listed.
-- @depot
INSERT INTO readings VALUES (11, 1);
--> ERROR 42501
UPDATE readings SET defect = 6 WHERE id = 5;
--> ERROR 42501
INSERT INTO photos SELECT id, id FROM generate_series(1, 5) id;
-- @sync
-- @tablet
SELECT (SELECT count(*) FROM readings), (SELECT count(*) FROM photos);
--> 0 | 0
-- @tablet4
SELECT array_agg(id ORDER BY id) FROM readings;
--> {1,2,3,4,5}
-- @depot2
SELECT kind, count(*) FROM siding.conflicts GROUP BY kind;
--> unique | 12

-- The real parent is deleted by a depot, or by its crew. Its children stay.
DELETE FROM defects WHERE id = 1 AND region = 4;
SELECT array_agg(id ORDER BY id) FROM orphans;
--> {1}
-- @tablet4
UPDATE readings SET defect = 5 WHERE id = 2; DELETE FROM defects WHERE id = 2;
-- @sync
-- @depot
SELECT array_agg(id ORDER BY id) FROM orphans;
--> {1}

-- A cascade from the duplicate does not draw them either.
UPDATE defects SET id = 101 WHERE id = 1;
-- @sync
SELECT array_agg(id ORDER BY id) FROM orphans;
--> {1}
-- @tablet
SELECT (SELECT count(*) FROM readings), (SELECT count(*) FROM photos);
--> 0 | 0

-- An operator who renumbers one of the two has said whose the key is.
-- @depot
UPDATE defects SET id = 103 WHERE id = 3 AND region = 3;
DELETE FROM defects WHERE id = 4 AND region = 3;
INSERT INTO readings VALUES (13, 3), (14, 4);
SELECT array_agg(id ORDER BY id) FROM orphans;
--> {1}
-- @sync
-- @tablet4
SELECT (SELECT array_agg(id ORDER BY id) FROM readings), (SELECT array_agg(id ORDER BY id) FROM photos);
--> {1,2,3,4,5,13,14} | {1,2,3,4,5}

-- A new rule for the parents leaves each child with the row that it was written under, or where it is.
-- @depot
SELECT siding.set_scope_column('defects', 'line');
-- @sync
-- @tablet
SELECT (SELECT count(*) FROM readings), (SELECT count(*) FROM photos);
--> 0 | 0
-- @tablet4
SELECT array_agg(id ORDER BY id) FROM readings;
--> {1,2,3,4,5,13,14}

-- Duplicates that are put into one scope are no longer in doubt about it.
-- @depot
UPDATE defects SET line = 4 WHERE id = 6;
INSERT INTO readings VALUES (26, 6);
-- @sync
-- @tablet4
SELECT count(*) FROM readings WHERE id = 26;
--> 1
