-- SQL that is stored on one node while another renames what it mentions.
-- @depot
CREATE SCHEMA yard;
CREATE TYPE yard.state AS ENUM ('open', 'shut');
CREATE FUNCTION yard.twice(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2 * n';
CREATE TABLE a (id int PRIMARY KEY, x int, y int, state yard.state);
CREATE TABLE b (id int PRIMARY KEY, z int);
CREATE VIEW narrow AS SELECT id, z FROM b;
CREATE VIEW replaced AS SELECT x FROM a;
INSERT INTO a VALUES (1, 10, 20, 'open'); INSERT INTO b VALUES (1, 30);
-- @sync
-- @depot2
-- @take
CREATE VIEW plain AS SELECT id, x, y FROM a WHERE x < y;
CREATE VIEW joined AS SELECT a.x, y, z, yard.twice(x) FROM a JOIN b USING (id) WHERE state = 'open'::yard.state;
CREATE VIEW stacked AS SELECT * FROM narrow WHERE z > 0;
CREATE MATERIALIZED VIEW kept AS SELECT sum(x) FROM a;
CREATE OR REPLACE VIEW replaced AS SELECT x + 1 AS x FROM a;
ALTER TABLE a ADD CONSTRAINT ordered CHECK (x < y), ALTER y SET DEFAULT yard.twice(50), ALTER state SET DEFAULT 'open';
CREATE INDEX sums ON a ((x + 1)) WHERE y > 0;
CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE EXCEPTION ''no''; END';
CREATE TRIGGER no_sevens BEFORE INSERT ON a FOR EACH ROW WHEN (new.x = 7) EXECUTE FUNCTION refuse();
-- @depot
ALTER TABLE a RENAME x TO t; ALTER TABLE a RENAME y TO x; ALTER TABLE a RENAME t TO y;
ALTER TABLE a RENAME TO t; ALTER TABLE b RENAME TO a; ALTER TABLE t RENAME TO b;
ALTER VIEW narrow RENAME z TO zed; CREATE OR REPLACE VIEW narrow AS SELECT id, z AS zed, 0 AS more FROM a;
ALTER TYPE yard.state RENAME VALUE 'open' TO 'free'; ALTER TYPE yard.state RENAME TO condition;
ALTER FUNCTION yard.twice RENAME TO double; ALTER SCHEMA yard RENAME TO depot;
-- @sync
-- @tablet
TABLE plain;
--> 1 | 10 | 20
TABLE joined;
--> 10 | 20 | 30 | 20
TABLE stacked;
--> 1 | 30
TABLE replaced;
--> 11
INSERT INTO plain (id, x) VALUES (2, 5);
SELECT id, y, x, state FROM b WHERE id = 2;
--> 2 | 5 | 100 | free
INSERT INTO b (id, y) VALUES (3, 7);
--> ERROR P0001
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'ordered';
--> CHECK ((y < x))
-- @sync
-- @depot2
REFRESH MATERIALIZED VIEW kept; TABLE kept;
--> 15
ALTER TABLE b RENAME y TO low;
SELECT sum(x) FROM plain;
--> 15
