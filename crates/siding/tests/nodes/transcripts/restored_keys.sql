-- A parent that has its first key back is still the same parent after that key is converted.
-- @depot
CREATE TABLE sites (id int PRIMARY KEY, name text);
CREATE TABLE visits (id int PRIMARY KEY, site int CONSTRAINT at_site REFERENCES sites ON UPDATE CASCADE);
INSERT INTO sites VALUES (1, 'Ash'), (2, 'Birch'), (3, 'Cedar');
-- @sync
UPDATE sites SET id = -id; UPDATE sites SET id = 4 + id;
BEGIN;
ALTER TABLE visits DROP CONSTRAINT at_site;
ALTER TABLE sites ALTER id TYPE bigint USING id + 1;
ALTER TABLE visits ALTER site TYPE bigint USING site + 1, ADD CONSTRAINT at_site FOREIGN KEY (site) REFERENCES sites;
COMMIT;
-- @tablet
INSERT INTO visits VALUES (1, 1), (2, 2), (3, 3);
-- @sync
SELECT visits.id, name FROM visits JOIN sites ON sites.id = site ORDER BY 1;
--> 1 | Cedar
--> 2 | Birch
--> 3 | Ash
SELECT kind, row_data->'id' FROM siding.conflicts ORDER BY 2;
--> foreign_key | 1
--> foreign_key | 3
