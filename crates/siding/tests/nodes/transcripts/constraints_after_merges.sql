-- @depot
CREATE VIEW listed AS SELECT kind, constraint_name, row_data->>'tag' AS tag FROM siding.conflicts ORDER BY 1, 2, 3;
CREATE TABLE assets (
    tag text, route int, km int, name text, active bool DEFAULT true, serial_number int, above_route int, above_km int,
    metres int GENERATED ALWAYS AS (km * 1000 + route) STORED,
    CONSTRAINT place PRIMARY KEY (route, km),
    CONSTRAINT above FOREIGN KEY (above_km, above_route) REFERENCES assets (km, route) ON UPDATE CASCADE ON DELETE CASCADE);
CREATE UNIQUE INDEX active_name ON assets (lower(name) DESC) WHERE active;
CREATE UNIQUE INDEX serial ON assets (serial_number);
CREATE INDEX ON assets (metres);
INSERT INTO assets (tag, route, km, name) VALUES ('root', 1, 1, 'root'), ('old', 1, 2, 'old');
-- @sync

-- Composite, partial and expression keys. NULLs do not clash, nor do rows outside a partial index.
INSERT INTO assets (tag, route, km, name, active) VALUES ('a1', 2, 1, 'one', true), ('a2', 2, 2, 'Points', true), ('a3', 2, 3, 'Sign', false);
-- @depot2
INSERT INTO assets (tag, route, km, name, active) VALUES ('b1', 2, 1, 'two', true), ('b2', 3, 2, 'POINTS', true), ('b3', 3, 3, 'sign', true);
-- @sync
SELECT * FROM listed;
--> unique | active_name | a2
--> unique | active_name | b2
--> unique | place | a1
--> unique | place | b1

-- Queries see both rows, however they get to them.
SELECT count(*), count(DISTINCT tag) FROM assets WHERE route = 2 AND km = 1;
--> 2 | 2
SELECT route, km, tag FROM assets WHERE (route, km) = (2, 1) GROUP BY route, km ORDER BY tag;
--> 2 | 1 | a1
--> 2 | 1 | b1
SELECT count(*) FROM (SELECT DISTINCT route, km FROM assets) AS keys;
--> 7
SELECT count(*) FROM assets AS x JOIN assets AS y USING (route, km);
--> 10
SELECT (SELECT tag FROM assets WHERE route = 2 AND km = 1);
--> ERROR 21000

-- ON CONFLICT takes the row with the lowest id.
INSERT INTO assets (route, km) VALUES (2, 1) ON CONFLICT (route, km) DO UPDATE SET serial_number = 7
RETURNING _row_id::text = (SELECT min(_row_id::text) FROM assets WHERE route = 2 AND km = 1);
--> t

-- A row may stay in its conflict, but not enter another.
UPDATE assets SET name = 'points' WHERE tag = 'a2';
UPDATE assets SET name = 'sign' WHERE tag = 'a2';
--> ERROR 23505

-- A transaction sees its own repair, and rolling back brings the entries back.
BEGIN; UPDATE assets SET active = false WHERE tag = 'a2';
SELECT count(*) FROM listed;
--> 2
ROLLBACK;
SELECT count(*) FROM listed;
--> 4
UPDATE assets SET active = false WHERE tag = 'a2';

-- The children of a duplicated key stay until its last parent goes.
INSERT INTO assets (tag, route, km, above_route, above_km) VALUES ('child', 9, 9, 2, 1);
BEGIN; DELETE FROM assets WHERE route = 2 AND km = 1;
SELECT count(*) FROM assets WHERE tag = 'child';
--> 0
ROLLBACK;
UPDATE assets SET km = 50 WHERE tag = 'a1';
SELECT above_km FROM assets WHERE tag = 'child';
--> 1
UPDATE assets SET km = 51 WHERE tag = 'b1';
SELECT above_km FROM assets WHERE tag = 'child';
--> 51
SELECT * FROM listed;
--> nothing
-- @sync

-- One parent is renumbered and one deleted, while children are added to both.
-- @depot
UPDATE assets SET km = 100 WHERE tag = 'root'; DELETE FROM assets WHERE tag = 'old';
-- @depot2
INSERT INTO assets (tag, route, km, above_route, above_km) VALUES ('c1', 5, 1, 1, 1), ('c2', 5, 2, 1, 2);
-- @sync
SELECT * FROM listed;
--> foreign_key | above | c1
--> foreign_key | above | c2
-- @depot
-- @kill
SELECT * FROM listed;
--> foreign_key | above | c1
--> foreign_key | above | c2
SELECT count(*) FROM assets AS child LEFT JOIN assets AS parent ON (parent.route, parent.km) = (child.above_route, child.above_km)
WHERE child.tag IN ('c1', 'c2') AND parent.tag IS NULL;
--> 2
UPDATE assets SET name = 'orphan' WHERE tag = 'c1';
UPDATE assets SET above_km = 3 WHERE tag = 'c1';
--> ERROR 23503
INSERT INTO assets (tag, route, km) VALUES ('new', 1, 2);
SELECT * FROM listed;
--> foreign_key | above | c1

-- A conflict that was repaired comes back if a merge undoes the repair.
UPDATE assets SET above_km = 100 WHERE tag = 'c1';
SELECT * FROM listed;
--> nothing
-- @depot2
UPDATE assets SET above_route = 2, above_km = 2 WHERE tag = 'c1';
-- @depot
UPDATE assets SET above_km = 2 WHERE tag = 'c1'; UPDATE assets SET above_km = 100 WHERE tag = 'c1';

-- Generated columns and their indexes follow the merged row.
UPDATE assets SET km = 60 WHERE tag = 'b3';
-- @depot2
UPDATE assets SET route = 8 WHERE tag = 'b3';
-- @sync
SELECT * FROM listed;
--> foreign_key | above | c1
SELECT tag FROM assets WHERE metres = 60008;
--> b3
DELETE FROM assets WHERE tag = 'c1';

-- A merge that lands while a transaction is open breaks nothing in it, and what they break together is listed.
-- @depot open
BEGIN; INSERT INTO assets (tag, route, km) VALUES ('late', 6, 6); UPDATE assets SET name = 'mine' WHERE tag IN ('a3', 'b3');
-- @depot2
INSERT INTO assets (tag, route, km) VALUES ('early', 6, 6); UPDATE assets SET serial_number = 33 WHERE tag = 'a3';
DELETE FROM assets WHERE tag = 'b3';
-- @sync
-- @depot open
COMMIT;
SELECT name, serial_number FROM assets WHERE tag = 'a3';
--> mine | 33
SELECT kind, row_data - 'tag' = '{"km": 60, "name": "mine", "route": 8}', written_by FROM siding.conflicts ORDER BY 1, 3;
--> unique | f | depot
--> unique | f | depot2
--> update_delete | t | depot

-- Only what SQL cannot repair can be dismissed, and a still later write is listed again.
SELECT kind, siding.dismiss(row_id) FROM siding.conflicts ORDER BY 1;
--> unique | f
--> unique | f
--> update_delete | t
DELETE FROM assets WHERE tag = 'late';
-- @sync
-- @depot2
SELECT * FROM listed;
--> nothing
UPDATE assets SET name = 'doomed' WHERE tag = 'early';
INSERT INTO assets (tag, route, km) VALUES ('survivor', 1, 1);
-- @depot
TRUNCATE assets;
-- @sync
SELECT tag FROM assets;
--> survivor
SELECT kind, row_data->>'name' FROM siding.conflicts;
--> update_delete | doomed
