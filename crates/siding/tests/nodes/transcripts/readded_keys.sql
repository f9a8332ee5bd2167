-- A child that arrives while its foreign key is dropped for a renumbering is listed once the key is back.
-- @depot
CREATE TABLE sites (id int PRIMARY KEY, name text);
CREATE TABLE visits (id int PRIMARY KEY, site int CONSTRAINT at_site REFERENCES sites);
INSERT INTO sites VALUES (1, 'Ash'), (2, 'Birch'), (3, 'Cedar'), (9, 'Elm'); INSERT INTO visits VALUES (1, 1);
-- @sync
-- @tablet
INSERT INTO visits VALUES (2, 2);
-- @sync
-- @depot
ALTER TABLE visits DROP CONSTRAINT at_site;
UPDATE sites SET id = -id WHERE id < 9; UPDATE sites SET id = 1 - id WHERE id < 0;
UPDATE visits SET site = site + 1; INSERT INTO visits VALUES (3, 4);
-- @tablet
INSERT INTO visits VALUES (4, 2), (5, 9);
-- @sync
-- @depot
ALTER TABLE visits ADD CONSTRAINT at_site FOREIGN KEY (site) REFERENCES sites;
SELECT kind, row_data FROM siding.conflicts;
--> foreign_key | {"id": 4, "site": 2}
-- @sync
-- @tablet
SELECT kind, row_data FROM siding.conflicts;
--> foreign_key | {"id": 4, "site": 2}

-- Dropping and adding it once more, here on a node that renumbered nothing, changes nothing.
-- @depot2
-- @take
ALTER TABLE visits DROP CONSTRAINT at_site;
-- @sync
ALTER TABLE visits ADD CONSTRAINT at_site FOREIGN KEY (site) REFERENCES sites;
SELECT row_data, siding.dismiss(row_id) FROM siding.conflicts;
--> {"id": 4, "site": 2} | t

-- A column's first foreign key takes the rows as they are.
-- @depot
-- @take
CREATE TABLE notes (id int PRIMARY KEY, site int);
-- @sync
-- @tablet
INSERT INTO notes VALUES (1, 2);
-- @sync
-- @depot
ALTER TABLE notes ADD FOREIGN KEY (site) REFERENCES sites;
-- @sync
SELECT count(*) FROM siding.conflicts;
--> 0
