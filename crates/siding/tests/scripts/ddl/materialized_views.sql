CREATE TABLE readings (route int, value int);
INSERT INTO readings VALUES (1, 10), (1, 20), (2, 5);
CREATE MATERIALIZED VIEW totals (route, total) AS SELECT route, sum(value) FROM readings GROUP BY route;
CREATE UNIQUE INDEX ON totals (route);

-- It keeps its rows until it is refreshed, and nothing else writes it.
INSERT INTO readings VALUES (3, 1);
SELECT * FROM totals ORDER BY route;
INSERT INTO totals VALUES (9, 9);
DELETE FROM totals;
TRUNCATE totals;
ALTER TABLE totals ADD note text;
REFRESH MATERIALIZED VIEW CONCURRENTLY totals;
SELECT * FROM totals ORDER BY route;

-- Its query follows renames, and does not depend on the search path.
CREATE MATERIALIZED VIEW copy AS SELECT * FROM readings WITH NO DATA;
SELECT * FROM copy;
ALTER TABLE readings RENAME value TO amount;
ALTER TABLE readings ADD later int;
ALTER TABLE readings RENAME TO samples;
SET search_path = '';
REFRESH MATERIALIZED VIEW public.copy;
RESET search_path;
SELECT * FROM copy ORDER BY 1, 2;
SELECT matviewname, ispopulated, hasindexes FROM pg_matviews ORDER BY 1;

DROP TABLE totals;
DROP TABLE samples;
ALTER TABLE samples ALTER amount TYPE bigint;
DROP MATERIALIZED VIEW copy;
DROP TABLE samples CASCADE;
SELECT count(*) FROM pg_matviews;
