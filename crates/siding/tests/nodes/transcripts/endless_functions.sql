-- Functions that never end for a merged row. Each node lists the same rows, and goes on working.
-- @depot
CREATE VIEW listed AS SELECT kind, constraint_name, row_data->'id' AS id FROM siding.conflicts ORDER BY 3;
CREATE FUNCTION forks(n int) RETURNS bool LANGUAGE plpgsql
    AS 'BEGIN RETURN forks(n + 1); EXCEPTION WHEN others THEN RETURN forks(n + 1); END';
CREATE FUNCTION ends(way int, low int, high int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN IF low <= high THEN RETURN true; END IF; CASE way
    WHEN 1 THEN LOOP END LOOP; WHEN 2 THEN LOOP BEGIN LOOP END LOOP; EXCEPTION WHEN others OR query_canceled THEN END; END LOOP; WHEN 3
    THEN RETURN forks(0); WHEN 4 THEN PERFORM count(*) FROM generate_series(1, 1e18::bigint); WHEN 5 THEN LOOP EXECUTE 'SELECT 1'; END LOOP; WHEN 6
    THEN LOOP PERFORM md5(repeat('x', 10000000)); END LOOP; WHEN 7 THEN WITH RECURSIVE up(n) AS (SELECT 0 UNION ALL SELECT n FROM up) SELECT max(n) INTO low
    FROM up; WHEN 8 THEN FOR i IN 1..100000 LOOP low := low + 1; END LOOP; END CASE; RETURN true; END $$;
CREATE TABLE spans (id int, way int, low int, high int, note text, CONSTRAINT ordered CHECK (ends(way, low, high)));
INSERT INTO spans SELECT way, way, 1, 9 FROM generate_series(1, 8) way;
INSERT INTO spans SELECT id, 1, 1, 9 FROM generate_series(100, 1099) id;
-- @sync
UPDATE spans SET low = 6;
-- @tablet
UPDATE spans SET high = 4;
-- @sync
SELECT string_agg(id::text, ' ') FILTER (WHERE id::int < 100), count(*), min(kind), min(constraint_name) FROM listed;
--> 1 2 3 4 5 6 7 | 1007 | check | ordered
-- @depot
-- @restart
SELECT string_agg(id::text, ' ') FILTER (WHERE id::int < 100), count(*), min(kind), min(constraint_name) FROM listed;
--> 1 2 3 4 5 6 7 | 1007 | check | ordered
UPDATE spans SET low = 1;
-- @sync
-- @tablet
TABLE listed;
--> nothing

-- A default that never ends for late rows does not hold up their merge for ever.
-- @depot
CREATE FUNCTION spins() RETURNS int LANGUAGE plpgsql AS 'BEGIN LOOP END LOOP; END';
CREATE TABLE late (id int);
-- @sync
ALTER TABLE late ADD n int DEFAULT spins();
-- @tablet
INSERT INTO late SELECT generate_series(1, 1000);
-- @sync
SELECT kind, count(*) FROM listed GROUP BY kind;
--> schema | 1000
