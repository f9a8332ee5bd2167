-- While a foreign key is dropped, a second renumbering takes a late child along with its wrong parent.
-- @depot
CREATE TABLE sites (id int PRIMARY KEY, name text);
CREATE TABLE visits (id int PRIMARY KEY, site int CONSTRAINT at_site REFERENCES sites);
INSERT INTO sites VALUES (1, 'Ash'), (2, 'Birch'), (3, 'Cedar'); INSERT INTO visits VALUES (1, 1);
CREATE PROCEDURE shift() LANGUAGE sql AS 'UPDATE sites SET id = -id; UPDATE sites SET id = 1 - id; UPDATE visits SET site = site + 1';
-- @sync
-- @tablet
INSERT INTO visits VALUES (2, 2);
-- @sync
-- @depot
ALTER TABLE visits DROP CONSTRAINT at_site;
CALL shift(); INSERT INTO visits VALUES (3, 4);
-- @tablet
INSERT INTO visits VALUES (4, 2);
-- @sync
-- @depot
CALL shift();
CALL shift(); ALTER TABLE visits ADD CONSTRAINT at_site FOREIGN KEY (site) REFERENCES sites;
-- @sync
SELECT visits.id, name FROM visits JOIN sites ON sites.id = site ORDER BY 1;
--> 1 | Ash
--> 2 | Birch
--> 3 | Cedar
--> 4 | Ash
SELECT kind, row_data FROM siding.conflicts;
--> foreign_key | {"id": 4, "site": 4}

-- A child that was listed before the key was dropped is listed again afterwards.
ALTER TABLE visits DROP CONSTRAINT at_site;
CALL shift();
ALTER TABLE visits ADD CONSTRAINT at_site FOREIGN KEY (site) REFERENCES sites;
-- @sync
SELECT row_data, siding.dismiss(row_id) FROM siding.conflicts;
--> {"id": 4, "site": 5} | t

-- A tablet's update while the key is dropped may be meant for another parent: here for Birch, and
-- then for Cedar. Each ends under the parent that the child had before.
ALTER TABLE visits DROP CONSTRAINT at_site;
-- @sync
CALL shift();
-- @tablet
SELECT pg_sleep(0.03);
UPDATE visits SET site = 6 WHERE id = 1;
-- @sync
-- @depot
CALL shift();
-- @tablet
SELECT pg_sleep(0.03);
UPDATE visits SET site = 8 WHERE id = 2;
-- @sync
-- @depot
ALTER TABLE visits ADD CONSTRAINT at_site FOREIGN KEY (site) REFERENCES sites;
SELECT row_data, siding.dismiss(row_id) FROM siding.conflicts ORDER BY row_data->'id';
--> {"id": 1, "site": 7} | t
--> {"id": 2, "site": 8} | t

-- The same where a USING renumbers the parents.
CREATE TABLE yards (id int PRIMARY KEY);
CREATE TABLE wagons (id int PRIMARY KEY, yard int CONSTRAINT in_yard REFERENCES yards);
INSERT INTO yards VALUES (1), (2); INSERT INTO wagons VALUES (1, 1);
-- @sync
ALTER TABLE wagons DROP CONSTRAINT in_yard;
ALTER TABLE yards ALTER id TYPE int USING id + 1; UPDATE wagons SET yard = yard + 1;
-- @tablet
INSERT INTO wagons VALUES (2, 2);
-- @sync
-- @depot
ALTER TABLE yards ALTER id TYPE int USING id + 1; UPDATE wagons SET yard = yard + 1;
ALTER TABLE wagons ADD CONSTRAINT in_yard FOREIGN KEY (yard) REFERENCES yards;
-- @sync
SELECT kind, row_data FROM siding.conflicts;
--> schema | {"id": 2, "yard": 3}
UPDATE wagons SET yard = 4 WHERE id = 2;
SELECT count(*) FROM siding.conflicts;
--> 0
