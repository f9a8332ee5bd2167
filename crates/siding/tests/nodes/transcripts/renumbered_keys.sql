-- A child that was written offline is listed if renumbering has given its key to another parent.
-- @depot
CREATE TABLE sites (id int PRIMARY KEY DEFERRABLE, code int UNIQUE, region int, name text);
CREATE TABLE visits (id int PRIMARY KEY, site int REFERENCES sites (code) ON UPDATE CASCADE, note text);
SELECT siding.set_scope_column('sites', 'region'), siding.set_scope_parent('visits', 'site');
CREATE VIEW listed AS SELECT kind, table_name, row_data FROM siding.conflicts ORDER BY 2, row_data->'id';
INSERT INTO sites VALUES (1, 1, 4, 'Ash'), (2, 2, 3, 'Birch'), (3, 3, 3, 'Cedar');
INSERT INTO visits VALUES (1, 1), (2, 2), (3, 3);
-- @sync
UPDATE sites SET code = code + 100; UPDATE sites SET code = code - 99 WHERE id < 3; UPDATE sites SET code = 9 WHERE id = 3;
TABLE listed;
--> nothing
-- @tablet
INSERT INTO visits VALUES (4, 2), (5, 3); UPDATE visits SET note = 'an edit is no new key' WHERE id = 3;
SELECT pg_sleep(0.01); UPDATE visits SET site = 3 WHERE id = 2;
-- @sync
-- @depot
TABLE listed;
--> foreign_key | visits | {"id": 2, "note": null, "site": 3}
--> foreign_key | visits | {"id": 4, "note": null, "site": 2}
--> foreign_key | visits | {"id": 5, "note": null, "site": 3}
-- It does not follow the wrong parent into that parent's scope, and stays listed if that one is renumbered again.
UPDATE sites SET code = 7 WHERE name = 'Birch';
-- @sync
-- @tablet
SELECT row_data->'id', row_data->'site' FROM listed;
--> 2 | 7
--> 4 | 2
--> 5 | 7
-- It is repaired by giving it a key, or accepted as it is.
UPDATE visits SET site = 7 WHERE id = 4; UPDATE visits SET site = 9 WHERE id = 2;
SELECT siding.dismiss(row_id) FROM siding.conflicts;
--> t
INSERT INTO visits VALUES (6, 7);
-- @sync
-- @depot
TABLE listed;
--> nothing

-- A new parent takes a key that was given up, and changes its scope before the commit.
INSERT INTO sites VALUES (4, 3, 3, 'Elm'); INSERT INTO visits VALUES (7, 3); UPDATE sites SET region = 4 WHERE id = 4;
-- @sync
-- @depot2
TABLE listed;
--> nothing
-- @depot

-- Without a cascade, and with a new row that takes the key. A parent that ends with its old key is the same parent.
CREATE TABLE steps (id int PRIMARY KEY, name text);
CREATE TABLE checks (id int PRIMARY KEY, step int CONSTRAINT of_step REFERENCES steps DEFERRABLE INITIALLY DEFERRED);
INSERT INTO steps VALUES (1, 'isolate'), (2, 'lift'), (5, 'pack'), (6, 'sign'); INSERT INTO checks VALUES (1, 1), (2, 2), (3, 5);
-- @sync
UPDATE steps SET id = -id; UPDATE steps SET id = -id + (id = -2)::int; INSERT INTO steps VALUES (2, 'inspect');
UPDATE steps SET id = 0 WHERE id = 5; UPDATE steps SET id = 5 WHERE id = 6; UPDATE checks SET step = 0 WHERE step = 5;
TABLE listed;
--> nothing
-- @tablet
INSERT INTO checks VALUES (11, 1), (12, 2), (15, 5);
-- @sync
SELECT row_data FROM listed;
--> {"id": 12, "step": 2}
--> {"id": 15, "step": 5}
DELETE FROM checks WHERE id > 10;
-- @sync

-- The foreign key is dropped for the renumbering, and added again.
-- @depot
ALTER TABLE checks DROP CONSTRAINT of_step; UPDATE steps SET id = id + 100; UPDATE steps SET id = id - 99;
UPDATE checks SET step = step + 1; ALTER TABLE checks ADD CONSTRAINT to_step FOREIGN KEY (step) REFERENCES steps;
-- @tablet
INSERT INTO checks VALUES (21, 2);
-- @sync
SELECT row_data FROM listed;
--> {"id": 21, "step": 2}
DELETE FROM checks WHERE id = 21;

-- By USING. A late child is converted with the others, or else listed.
-- @depot
CREATE TABLE bays (id int PRIMARY KEY, name text);
CREATE TABLE racks (id int PRIMARY KEY, bay int CONSTRAINT rack_bay REFERENCES bays);
CREATE TABLE bins (id int PRIMARY KEY, bay int CONSTRAINT bin_bay REFERENCES bays);
INSERT INTO bays VALUES (1, 'east'), (2, 'west'); INSERT INTO racks VALUES (1, 1); INSERT INTO bins VALUES (1, 1);
-- @sync
ALTER TABLE racks DROP CONSTRAINT rack_bay; ALTER TABLE bins DROP CONSTRAINT bin_bay;
ALTER TABLE bays ALTER id TYPE bigint USING id + 1;
ALTER TABLE racks ALTER bay TYPE bigint USING bay + 1, ADD FOREIGN KEY (bay) REFERENCES bays;
UPDATE bins SET bay = bay + 1; ALTER TABLE bins ADD FOREIGN KEY (bay) REFERENCES bays;
-- @tablet
INSERT INTO racks VALUES (2, 2); INSERT INTO bins VALUES (2, 2);
-- @sync
SELECT racks.id, name FROM racks JOIN bays ON bays.id = bay ORDER BY 1;
--> 1 | east
--> 2 | west
TABLE listed;
--> schema | bins | {"id": 2, "bay": 2}

-- The same migration once more does not repair that child.
-- @depot
BEGIN;
ALTER TABLE racks DROP CONSTRAINT racks_bay_fkey; ALTER TABLE bins DROP CONSTRAINT bins_bay_fkey;
ALTER TABLE bays ALTER id TYPE bigint USING id + 1;
UPDATE bins SET bay = bay + 1; ALTER TABLE bins ADD FOREIGN KEY (bay) REFERENCES bays;
COMMIT;
TABLE listed;
--> schema | bins | {"id": 2, "bay": 3}
