-- @depot
CREATE TABLE sites (id int PRIMARY KEY, region int, name text, code int, seen timestamp, grade text, km float8, spare int);
SELECT siding.set_scope_column('sites', 'region');
INSERT INTO sites VALUES (1, 3, 'one', 11, '2020-01-01', 'good', 1.25, 1), (2, 4, 'two', 22, '2020-01-02', 'bad', 2, 2);
CREATE PROCEDURE migrate() LANGUAGE plpgsql AS $$ BEGIN
      CREATE TYPE mood AS ENUM ('good', 'bad')
    ; CREATE TABLE visits (id bigserial PRIMARY KEY, site int NOT NULL REFERENCES sites, mood mood DEFAULT 'good', UNIQUE (site, id), CHECK (id > 0))
    ; PERFORM siding.set_scope_parent('visits', 'site')
    ; CREATE INDEX ON visits (mood); CREATE VIEW moods AS SELECT mood, count(*) FROM visits GROUP BY 1
    ; ALTER TABLE sites RENAME name TO former; ALTER TABLE sites ADD name text DEFAULT 'unnamed', DROP spare, ADD UNIQUE (former)
    ; ALTER TABLE sites ALTER code TYPE text, ALTER seen TYPE timestamptz, ALTER grade TYPE mood USING grade::mood, ALTER km TYPE numeric(5, 1)
    ; ALTER TABLE sites ALTER id TYPE bigint, ALTER region TYPE bigint, ADD number serial
    ; CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'
    ; CREATE TRIGGER stamp BEFORE INSERT ON visits FOR EACH ROW EXECUTE FUNCTION stamp(); END $$;
CREATE VIEW objects AS SELECT (SELECT count(*) FROM pg_class) AS relations, (SELECT count(*) FROM pg_constraint) AS constraints,
    (SELECT count(*) FROM pg_attribute) AS columns, (SELECT count(*) FROM pg_type) AS types, (SELECT count(*) FROM pg_trigger) AS triggers;
-- @sync

-- One long migration on two depots at once, while a tablet works on without it.
CALL migrate(); CREATE TEMP TABLE expected AS TABLE objects; INSERT INTO visits (site) VALUES (1);
-- @depot2
-- @take
CALL migrate(); INSERT INTO visits (site) VALUES (1), (2);
-- @tablet
UPDATE sites SET name = 'first', code = 12, seen = '2021-01-01 12:00', grade = 'bad', km = 3.14159;
INSERT INTO sites VALUES (3, 3, 'three', 33, NULL, 'unheard of', 1e10, NULL);
-- @sync
-- @depot
TABLE objects EXCEPT TABLE expected;
--> nothing
TABLE moods;
--> good | 3
-- @sync
-- @tablet
SELECT id, former, name, code, seen, grade, km, number IS NOT NULL FROM sites ORDER BY id;
--> 1 | first | unnamed | 12 | 2021-01-01 12:00:00+00 | bad | 3.1 | t
--> 3 | three | unnamed | 33 | NULL | NULL | NULL | t
SELECT count(*) FROM visits;
--> 2
SELECT kind, row_data->'id', row_data->>'grade', row_data->'km', siding.dismiss(row_id) FROM siding.conflicts ORDER BY 2;
--> schema | 1 | bad | 3.14159 | t
--> schema | 3 | unheard of | 10000000000 | t

-- ADD COLUMN sends a peer the column and no row.
-- @depot
-- @take
CREATE TABLE big AS SELECT generate_series(1, 3000) AS n;
-- @sync
-- @depot2
CREATE TEMP TABLE before AS SELECT sum(rows_received) AS count FROM siding.peers;
-- @depot
ALTER TABLE big ADD made timestamptz NOT NULL DEFAULT now();
-- @sync
-- @depot2
SELECT (SELECT sum(rows_received) FROM siding.peers) - count < 10, (SELECT count(made) FROM big) FROM before;
--> t | 3000

-- Thousands of late writes are listed and dismissed in one statement.
UPDATE big SET n = -n;
-- @depot
TRUNCATE big;
-- @sync
SELECT kind, count(*) FROM siding.conflicts WHERE siding.dismiss(row_id) GROUP BY 1 ORDER BY 1;
--> removed | 1
--> update_delete | 3000

-- Two depots make one table with different types. Neither's values are lost.
CREATE TABLE clash (id int PRIMARY KEY, what int, mine int); INSERT INTO clash VALUES (1, 1, 1);
-- @depot2
-- @take
SELECT pg_sleep(0.01); CREATE TABLE clash (id int, what date PRIMARY KEY, theirs int NOT NULL); INSERT INTO clash VALUES (2, '2020-01-01', 2);
-- @sync
SELECT id, what, mine, theirs FROM clash ORDER BY id;
--> 1 | NULL | 1 | NULL
--> 2 | 2020-01-01 | NULL | 2
SELECT kind, row_data->'what' FROM siding.conflicts ORDER BY 1;
--> not_null | null
--> schema | 1
DROP TABLE clash;
SELECT kind, table_name, siding.dismiss(row_id) FROM siding.conflicts;
--> removed | NULL | t
--> schema | clash | t

-- A view's column, and a column's type, are dropped under them.
CREATE TABLE base (a int, b int); CREATE TYPE doomed AS ENUM ('x');
-- @sync
CREATE VIEW stale AS SELECT b FROM base; ALTER TABLE base ADD kind doomed; INSERT INTO base VALUES (1, NULL, 'x');
-- @depot
-- @take
ALTER TABLE base DROP b; DROP TYPE doomed;
-- @sync
TABLE base;
--> 1 | x
TABLE stale;
--> ERROR 42P01
SELECT kind, table_name, row_data->>'reason', siding.dismiss(row_id) FROM siding.conflicts;
--> schema | stale | column "b" was dropped | t

-- Converting a value is not a new write of it, so it beats no write that the converting node had not seen.
-- @depot
CREATE TABLE prices (id int PRIMARY KEY, paid int, pence int); INSERT INTO prices VALUES (1, 0, 100), (2, 0, 200), (3, 1, 300);
-- @sync
-- @tablet
UPDATE prices SET paid = 1 WHERE id = 1;
-- @depot
UPDATE prices SET pence = 150 WHERE id = 1;
ALTER TABLE prices ALTER paid TYPE bool USING paid::bool, ALTER pence TYPE numeric USING pence / 100.0;
UPDATE prices SET pence = 9, paid = true WHERE id = 2; SELECT pg_sleep(0.01);
-- @depot2
-- @take
ALTER TABLE prices ALTER paid TYPE bool USING paid::bool, ALTER pence TYPE numeric USING pence / 100.0;
-- @sync
SELECT id, paid, round(pence, 1) FROM prices ORDER BY id;
--> 1 | t | 1.5
--> 2 | t | 9.0
--> 3 | t | 3.0
SELECT kind, row_data->'id', row_data->'paid', written_by FROM siding.conflicts;
--> nothing

-- Nor is giving a row a volatile default.
-- @tablet
DELETE FROM prices WHERE id = 1;
-- @depot
-- @take
ALTER TABLE prices ADD luck float8 DEFAULT random(); UPDATE prices SET luck = 7 WHERE id = 2; SELECT pg_sleep(0.01);
-- @depot2
ALTER TABLE prices ADD luck float8 DEFAULT random();
-- @sync
SELECT count(luck), max(luck), (SELECT count(*) FROM siding.conflicts) FROM prices;
--> 2 | 7 | 0

-- A late row takes a new column's default even if the column's type has changed since.
-- @take
ALTER TABLE prices ADD checked int DEFAULT 1;
ALTER TABLE prices ALTER checked DROP DEFAULT, ALTER checked TYPE bool USING checked::bool;
-- @tablet
INSERT INTO prices (id) VALUES (4);
-- @sync
SELECT checked, count(*) FROM prices GROUP BY 1;
--> t | 3
