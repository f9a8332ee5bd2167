-- A late write is converted as the migration would have converted it: by its USING, and under its settings.
-- @depot
CREATE TYPE grade AS ENUM ('low', 'high');
CREATE FUNCTION pounds(pence int) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT round(pence / 100.0, 2)';
CREATE TABLE t (id int PRIMARY KEY, day text, at timestamp, price int, grade grade, grades grade[], word text, span interval, blob bytea);
CREATE INDEX ON t (day);
INSERT INTO t VALUES (1, '01/02/2027', '2027-07-01 12:00', 100, 'low', '{low}', 'low', '1 day', 'a');
-- @sync
-- @tablet
UPDATE t SET price = NULL;
INSERT INTO t VALUES (2, '01/02/2027', '2027-07-01 12:00', 250, 'high', '{high,low}', 'low', '1 day', 'a');
-- @depot b
SET DateStyle = 'ISO, DMY'; SET TimeZone = 'Europe/London'; SET IntervalStyle = iso_8601; SET bytea_output = escape;
ALTER TABLE t ALTER day TYPE date USING day::date, ALTER at TYPE timestamptz, ALTER price TYPE numeric USING pounds(price),
    ALTER grade TYPE text, ALTER grades TYPE text[], ALTER word TYPE grade USING word::grade, ALTER span TYPE text, ALTER blob TYPE text;
CREATE OR REPLACE FUNCTION pounds(pence int) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT 0.0';
ALTER TYPE grade RENAME VALUE 'low' TO 'poor';
ALTER TABLE t ADD checked int DEFAULT 1;
ALTER TABLE t ALTER checked DROP DEFAULT, ALTER checked TYPE text USING 'checked ' || checked;
-- @sync
-- @tablet
SELECT * FROM t WHERE day = '2027-02-01' ORDER BY id;
--> 1 | 2027-02-01 | 2027-07-01 11:00:00+00 | NULL | low | {low} | poor | P1D | a | checked 1
--> 2 | 2027-02-01 | 2027-07-01 11:00:00+00 | 2.50 | high | {high,low} | poor | P1D | a | checked 1
SELECT count(*) FROM siding.conflicts;
--> 0

-- What a migration computes with a user's code cannot be done again later. Late writes are listed, and NULL is one.
-- @depot
CREATE FUNCTION shout(word text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN upper(word); END';
CREATE TABLE words (id int PRIMARY KEY, word text, grade grade, grades grade[]);
INSERT INTO words VALUES (1, 'one'), (2, 'two'), (3, 'three');
-- @sync
ALTER TABLE words ALTER word TYPE text USING shout(word);
ALTER TABLE words DROP grade, DROP grades;
-- @tablet
UPDATE words SET word = NULL WHERE id = 1; UPDATE words SET word = 'late' WHERE id = 2;
INSERT INTO words VALUES (4, NULL, 'high', '{poor,high}'), (5, NULL, NULL, NULL);
-- @sync
SELECT row_data FROM siding.conflicts WHERE siding.dismiss(row_id) ORDER BY row_data->'id';
--> {"id": 1, "word": null}
--> {"id": 2, "word": "late"}
--> {"id": 4, "word": null, "grade": "high", "grades": ["poor", "high"]}

-- A USING that reads other columns is put in doubt by a late write of any of them.
-- @depot
CREATE TABLE lengths (id int PRIMARY KEY, amount int, unit text);
INSERT INTO lengths VALUES (1, 5, 'km'), (2, 5, 'km'), (3, 5, 'km');
-- @sync
ALTER TABLE lengths ALTER amount TYPE bigint USING CASE unit WHEN 'km' THEN amount * 1000 ELSE amount END;
UPDATE lengths SET unit = 'metres' WHERE id = 2;
-- @tablet
UPDATE lengths SET unit = 'm' WHERE id = 1;
-- @sync
SELECT kind, row_data, written_by FROM siding.conflicts WHERE siding.dismiss(row_id);
--> schema | {"id": 1, "unit": "m", "amount": 5000} | tablet
SELECT * FROM lengths ORDER BY id;
--> 1 | 5000 | m
--> 2 | 5000 | metres
--> 3 | 5000 | km

-- A listed value is not lost to the next migration, nor is a default that cannot be converted.
-- @depot
CREATE TABLE stock (id int PRIMARY KEY, amount text);
-- @sync
ALTER TABLE stock ALTER amount TYPE int USING amount::int;
ALTER TABLE stock ADD shelf text DEFAULT 'none';
ALTER TABLE stock ALTER shelf DROP DEFAULT, ALTER shelf TYPE int USING shelf::int;
-- @tablet
INSERT INTO stock VALUES (1, 'a few');
-- @sync
-- @depot
ALTER TABLE stock ALTER amount TYPE int USING coalesce(amount, 0);
ALTER TABLE stock ALTER amount TYPE text USING shout(amount::text);
SELECT row_data FROM siding.conflicts WHERE siding.dismiss(row_id);
--> {"id": 1, "shelf": "none", "amount": "a few"}
ALTER TABLE stock ALTER shelf TYPE int USING coalesce(shelf, 0);
TABLE stock;
--> 1 | 0 | 0

-- A volatile default is the one that the column was added with. If that can no longer be run, the row is listed.
CREATE TABLE tickets (id int PRIMARY KEY);
CREATE FUNCTION draw() RETURNS int LANGUAGE sql AS 'SELECT 1';
-- @sync
ALTER TABLE tickets ADD luck float8 DEFAULT random() + 10, ADD drawn int DEFAULT draw();
ALTER TABLE tickets ALTER luck DROP DEFAULT, ALTER luck TYPE int USING floor(luck) * 2;
CREATE OR REPLACE FUNCTION draw() RETURNS int LANGUAGE sql AS 'SELECT 2';
-- @tablet
INSERT INTO tickets VALUES (1);
-- @sync
SELECT kind, row_data FROM siding.conflicts WHERE siding.dismiss(row_id);
--> schema | {"id": 1, "luck": 20, "drawn": null}

-- A generated column that fails for a merged row is listed, and the row can still be updated.
-- @depot
CREATE TABLE spans (id int PRIMARY KEY, a int, b int, note text, ratio int GENERATED ALWAYS AS (100 / (a - b)) STORED);
INSERT INTO spans VALUES (1, 3, 1);
-- @sync
UPDATE spans SET a = 2;
-- @tablet
UPDATE spans SET b = 2;
-- @sync
SELECT kind, constraint_name, row_data FROM siding.conflicts;
--> check | spans_ratio_generated | {"a": 2, "b": 2, "id": 1, "note": null, "ratio": null}
UPDATE spans SET note = 'seen';
UPDATE spans SET b = 0 RETURNING ratio;
--> 50
UPDATE spans SET b = 2;
--> ERROR 22012
SELECT count(*) FROM siding.conflicts;
--> 0

-- One depot is a migration ahead of the other, which runs the first one later.
-- @depot
CREATE TABLE fares (id int PRIMARY KEY, fare int, zone int, code int); INSERT INTO fares VALUES (1, 150, 1, 1);
-- @sync
ALTER TABLE fares ALTER fare TYPE numeric(6, 2) USING fare / 100.0;
ALTER TABLE fares ALTER fare TYPE text USING '£' || fare;
-- Where they differ, the later change wins, unless the other has rewritten the column.
ALTER TABLE fares ALTER zone TYPE numeric, ALTER code TYPE text USING shout('c' || code);
INSERT INTO fares VALUES (2, '£2.00', 2.5, 'C2'); SELECT pg_sleep(0.01);
-- @depot2
-- @take
ALTER TABLE fares ALTER fare TYPE numeric(6, 2) USING fare / 100.0;
ALTER TABLE fares ALTER zone TYPE text, ALTER code TYPE numeric;
INSERT INTO fares VALUES (3, 3, 'outer', 3);
-- @sync
SELECT * FROM fares ORDER BY id;
--> 1 | £1.50 | 1 | C1
--> 2 | £2.00 | 2.5 | C2
--> 3 | £3.00 | outer | NULL
SELECT row_data->'id', row_data->'code' FROM siding.conflicts;
--> 3 | 3

-- Two depots rewrite a column, and only one of them has some of the writes.
SELECT siding.dismiss(row_id) FROM siding.conflicts;
CREATE TABLE loads (id int PRIMARY KEY, word text, amount int, factor int);
INSERT INTO loads SELECT n, 'old', 1, 2 FROM generate_series(1, 4) n;
-- @sync
-- @depot
UPDATE loads SET word = NULL WHERE id = 1; UPDATE loads SET factor = 1 WHERE id = 2;
-- @take
ALTER TABLE loads ALTER word TYPE text USING shout(word), ALTER amount TYPE bigint USING amount * factor;
-- @depot2
ALTER TABLE loads ALTER word TYPE text USING shout(word), ALTER amount TYPE bigint USING amount * factor;
-- The delete of a row that was first updated has lost nothing to them.
-- @tablet
UPDATE loads SET word = 'new' WHERE id = 4; DELETE FROM loads WHERE id = 4;
-- @sync
SELECT id, word FROM loads ORDER BY id;
--> 1 | NULL
--> 2 | OLD
--> 3 | OLD
SELECT kind, row_data->'id', row_data->'factor', siding.dismiss(row_id) FROM siding.conflicts;
--> schema | 2 | 1 | t
SELECT count(*) FROM siding.conflicts;
--> 0
