-- @depot
CREATE TABLE defects (id int PRIMARY KEY, region int, up int REFERENCES defects);
CREATE TABLE readings (id int PRIMARY KEY, defect int REFERENCES defects DEFERRABLE INITIALLY DEFERRED);
CREATE TABLE filled (region int);
INSERT INTO filled VALUES (3), (NULL);
SELECT siding.set_scope_column('filled', 'region');
--> ERROR 23502
SELECT siding.set_scope_parent('defects', 'up');
--> ERROR 42P16
-- @sync

-- Rows that were written before the rule was known are moved once they reach a depot.
-- @tablet
INSERT INTO defects VALUES (1, 3), (2, 4); INSERT INTO readings VALUES (1, 1), (2, 2);
-- @depot
SELECT siding.set_scope_column('defects', 'region'), siding.set_scope_parent('readings', 'defect');
-- @sync
-- @tablet
SELECT (SELECT array_agg(id) FROM defects), (SELECT array_agg(id) FROM readings);
--> {1} | {1}
-- @tablet4
SELECT (SELECT array_agg(id) FROM defects), (SELECT array_agg(id) FROM readings);
--> {2} | {2}

-- A row needs a scope, and one that its node holds.
INSERT INTO defects VALUES (3, NULL);
--> ERROR 23502
INSERT INTO readings VALUES (3, NULL);
--> ERROR 23502
INSERT INTO defects VALUES (3, 3);
--> ERROR 42501
UPDATE defects SET region = 3;
--> ERROR 42501

-- A tablet changes no schema but its own temporary one.
CREATE TABLE mine (id int);
--> ERROR 42501
CREATE INDEX ON defects (region);
--> ERROR 42501
CREATE TABLE IF NOT EXISTS defects (id int);
CREATE TEMP TABLE mine (id serial PRIMARY KEY); CREATE INDEX ON mine (id); INSERT INTO mine DEFAULT VALUES; DROP TABLE mine;

-- A migration that drops the foreign key to make it again leaves the scopes as they are.
-- @depot
ALTER TABLE readings DROP CONSTRAINT readings_defect_fkey;
ALTER TABLE readings ADD FOREIGN KEY (defect) REFERENCES defects DEFERRABLE INITIALLY DEFERRED;

-- A child may come before its parent, and follows it to where it is at the commit.
-- @depot
BEGIN; INSERT INTO readings VALUES (5, 5); INSERT INTO defects VALUES (5, 3); INSERT INTO readings VALUES (6, 5);
UPDATE defects SET region = 4 WHERE id = 5; COMMIT;
-- It also moves by getting another parent.
UPDATE readings SET defect = 1 WHERE id = 2;
-- A foreign key across scopes holds on a depot, and is listed where only the child is.
UPDATE defects SET up = 5 WHERE id = 1;
ALTER TABLE defects DROP region;
--> ERROR 2BP01
-- @sync
SELECT count(*) FROM siding.conflicts;
--> 0
-- @tablet4
SELECT array_agg(id ORDER BY id) FROM readings;
--> {5,6}
-- @tablet
SELECT array_agg(id ORDER BY id) FROM readings;
--> {1,2}
SELECT kind, row_data->'id' FROM siding.conflicts;
--> foreign_key | 1
