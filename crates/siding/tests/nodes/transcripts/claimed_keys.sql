-- A tablet does not get another scope's children by writing their parent's key.
-- @depot
CREATE TABLE defects (id int PRIMARY KEY, region int);
CREATE TABLE readings (id int PRIMARY KEY, defect int REFERENCES defects ON DELETE CASCADE);
SELECT siding.set_scope_column('defects', 'region'), siding.set_scope_parent('readings', 'defect');
CREATE VIEW orphans AS SELECT row_id, (row_data->>'id')::int AS id FROM siding.conflicts WHERE kind = 'foreign_key';
CREATE PROCEDURE await_change(scope text) LANGUAGE plpgsql AS $$ DECLARE before text = siding.fingerprint(scope); BEGIN
    FOR turn IN 1..400 LOOP EXIT WHEN siding.fingerprint(scope) <> before; PERFORM pg_sleep(0.05); END LOOP; END $$;
INSERT INTO defects SELECT id, 4 FROM generate_series(1, 7) id;
INSERT INTO defects VALUES (100, 3);
-- @sync
DELETE FROM defects WHERE id < 7;
-- @tablet4
INSERT INTO readings SELECT id, id FROM generate_series(1, 7) id;
-- @sync

-- It inserts the keys of deleted parents, and gives one to a row that a depot has inserted.
-- @tablet
INSERT INTO defects VALUES (1, 3), (3, 3), (4, 3), (5, 3); UPDATE defects SET id = 2 WHERE id = 100;
-- @sync
-- @depot
SELECT array_agg(id ORDER BY id) FROM orphans;
--> {1,2,3,4,5,6}
-- A depot's own row does draw its orphan, which shows that the others have been looked at.
INSERT INTO defects VALUES (6, 3);
CALL await_change('4');
-- @sync
-- @tablet
SELECT array_agg(id ORDER BY id) FROM readings;
--> {6}
-- @tablet4
SELECT array_agg(id ORDER BY id) FROM readings;
--> {1,2,3,4,5,7}
-- @depot2
SELECT array_agg(id ORDER BY id) FROM orphans;
--> {1,2,3,4,5}

-- The orphans' own scope inserts a parent again. They follow that one, although it came later.
-- @tablet4
INSERT INTO defects VALUES (1, 4);
-- @sync
-- @depot
SELECT array_agg(id ORDER BY id) FROM orphans;
--> {2,3,4,5}

-- An operator gives an orphan another parent, moves the parent to it, or lets it go to that parent.
BEGIN;
UPDATE readings SET defect = 7 WHERE id = 3;
UPDATE defects SET region = 4 WHERE id = 4;
SELECT siding.dismiss(row_id) FROM orphans WHERE id = 5;
--> t
SELECT array_agg(id ORDER BY id) FROM orphans;
--> {2}
COMMIT;
-- @sync
-- @tablet
SELECT array_agg(id ORDER BY id) FROM readings;
--> {5,6}
-- @depot2
SELECT array_agg(id ORDER BY id) FROM orphans;
--> {2}

-- It has the key before the real parent is deleted, by a node that does not see the duplicate.
-- @tablet
INSERT INTO defects VALUES (7, 3);
-- @sync
-- @tablet4
DELETE FROM defects WHERE id = 7;
-- @depot
INSERT INTO readings VALUES (8, 7);
--> ERROR 42501
-- @sync
SELECT array_agg(id ORDER BY id) FROM orphans;
--> {2}

-- It foretells a key that a depot then uses.
-- @tablet
INSERT INTO defects VALUES (50, 3);
-- @depot
SELECT pg_sleep(0.01);
INSERT INTO defects VALUES (50, 4);
-- @sync
-- @depot2
INSERT INTO readings VALUES (50, 50);
--> ERROR 42501
-- @sync
-- @tablet
SELECT array_agg(id ORDER BY id) FROM readings;
--> {5,6}
-- @tablet4
SELECT array_agg(id ORDER BY id) FROM readings;
--> {1,2,4}
-- @depot
SELECT array_agg(id ORDER BY id) FROM readings WHERE id IN (8, 50);
--> NULL
-- @tablet4

-- A depot deletes the real parents while it shows the duplicates. One was a depot's, and one had its key first.
INSERT INTO defects VALUES (60, 4); INSERT INTO readings VALUES (60, 60);
-- @sync
-- @tablet
INSERT INTO defects VALUES (60, 3);
-- @sync
-- @depot
DELETE FROM defects WHERE id IN (50, 60) AND region = 4;
SELECT array_agg(id ORDER BY id) FROM orphans;
--> {2,60}
-- @sync
-- @tablet
SELECT array_agg(id ORDER BY id) FROM readings;
--> {5,6}
-- @depot2
SELECT array_agg(id ORDER BY id) FROM orphans;
--> {2,60}
-- The depots may still see to these orphans by themselves.
