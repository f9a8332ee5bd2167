-- A child whose scope parent has gone follows the next row that has its key.
-- @depot
CREATE TABLE defects (id int PRIMARY KEY, region int);
CREATE TABLE readings (id int PRIMARY KEY, defect int CONSTRAINT up REFERENCES defects);
CREATE TABLE late (id int PRIMARY KEY, defect int REFERENCES defects);
SELECT siding.set_scope_column('defects', 'region'), siding.set_scope_parent('readings', 'defect');
INSERT INTO defects VALUES (1, 3), (9, 4);
CREATE PROCEDURE await_change(scope text) LANGUAGE plpgsql AS $$ DECLARE before text = siding.fingerprint(scope); BEGIN
    FOR turn IN 1..400 LOOP EXIT WHEN siding.fingerprint(scope) <> before; PERFORM pg_sleep(0.05); END LOOP; END $$;
-- @sync
DELETE FROM defects WHERE id = 1;
SELECT siding.set_scope_parent('late', 'defect');
-- @tablet
INSERT INTO readings VALUES (1, 1); INSERT INTO late VALUES (1, 1);
-- A tablet cannot tell a parent in another scope from none.
INSERT INTO readings VALUES (9, 9);
--> ERROR 23503
-- @sync
SELECT table_name FROM siding.conflicts;
--> late
--> readings
-- @depot
INSERT INTO defects VALUES (1, 4);
CALL await_change('3');
-- @sync
-- @tablet
SELECT (SELECT count(*) FROM readings), (SELECT count(*) FROM late), (SELECT count(*) FROM siding.conflicts);
--> 0 | 0 | 0
-- @tablet4
SELECT (SELECT count(*) FROM readings), (SELECT count(*) FROM late), (SELECT count(*) FROM siding.conflicts);
--> 1 | 1 | 0

-- Of two parents with one key, the one that a child followed is deleted. It goes to the other only if told to.
INSERT INTO defects VALUES (2, 4);
-- @tablet
INSERT INTO defects VALUES (2, 3); INSERT INTO readings VALUES (2, 2);
-- @sync
-- @depot
SELECT pg_sleep(2.5);
DELETE FROM defects WHERE id = 2 AND region = 3;
SELECT kind, row_data->>'id' FROM siding.conflicts;
--> foreign_key | 2
-- @sync
-- @tablet4
SELECT array_agg(id ORDER BY id) FROM readings;
--> {1}
-- @depot
SELECT siding.dismiss(row_id) FROM siding.conflicts;
--> t
-- @sync
-- @tablet4
SELECT array_agg(id ORDER BY id) FROM readings;
--> {1,2}

-- Without its parent's key a table takes no new rows, rather than send them to every node.
-- @depot
ALTER TABLE defects DROP CONSTRAINT defects_pkey CASCADE;
INSERT INTO readings VALUES (3, 9);
--> ERROR 55000
ALTER TABLE defects ADD PRIMARY KEY (id);
INSERT INTO readings VALUES (3, 9);
DROP TABLE defects CASCADE;
INSERT INTO readings VALUES (4, 9);
--> ERROR 55000
-- @sync
-- @tablet
SELECT count(*) FROM readings;
--> 0

-- A new foreign key on the same column takes the rule over.
-- @depot
CREATE TABLE faults (id int PRIMARY KEY, region int); SELECT siding.set_scope_column('faults', 'region');
INSERT INTO faults VALUES (1, 3), (2, 3), (9, 4);
ALTER TABLE readings ADD FOREIGN KEY (defect) REFERENCES faults;
INSERT INTO readings VALUES (4, 1);
CALL await_change('4');
-- @sync
-- @tablet
SELECT array_agg(id ORDER BY id) FROM readings;
--> {1,2,4}
