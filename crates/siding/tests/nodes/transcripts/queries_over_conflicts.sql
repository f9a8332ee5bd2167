-- A merge can break every constraint that a planner would like to rely on.
-- @depot
CREATE TABLE parts (id int PRIMARY KEY, name text);
CREATE TABLE uses (part int REFERENCES parts, n int);
CREATE INDEX ON uses (n);
INSERT INTO parts SELECT g, 'filler' FROM generate_series(10, 2000) g;
INSERT INTO parts VALUES (2, 'doomed');
-- @sync
-- @depot
INSERT INTO parts VALUES (1, 'bolt');
DELETE FROM parts WHERE id = 2;
ALTER TABLE uses ALTER n SET NOT NULL;
-- @depot2
INSERT INTO parts VALUES (1, 'nut');
INSERT INTO uses VALUES (1, 5), (2, NULL);
-- @sync

-- A look-up by the key finds both rows, and so does a join that seems to add nothing.
-- @depot
SELECT name FROM parts WHERE id = 1 ORDER BY id, name DESC;
--> nut
--> bolt
SELECT count(*) FROM uses LEFT JOIN parts ON id = part;
--> 3
SELECT count(*) FROM uses JOIN parts ON id = part WHERE part = 2;
--> 0
SELECT part FROM uses WHERE part IN (SELECT id FROM parts);
--> 1
SELECT part FROM uses WHERE NOT EXISTS (SELECT FROM parts WHERE id = part);
--> 2
SELECT (SELECT name FROM parts WHERE id = 1);
--> ERROR 21000
SELECT DISTINCT id FROM parts WHERE id < 10;
--> 1

-- Grouping by the key makes one group, unless the query shows columns that differ within it.
SELECT id, count(*) FROM parts GROUP BY id HAVING count(*) > 1;
--> 1 | 2
SELECT id, name, count(*) FROM parts WHERE id < 10 GROUP BY id ORDER BY name;
--> 1 | bolt | 1
--> 1 | nut | 1

-- A column that is NOT NULL may hold one.
SELECT part FROM uses WHERE n IS NULL;
--> 2
SELECT part FROM uses ORDER BY n DESC NULLS LAST LIMIT 1;
--> 1
SELECT count(n), max(n) FROM uses;
--> 1 | 5
