CREATE TABLE readings (route int, value int);
> CREATE TABLE
INSERT INTO readings VALUES (1, 10), (1, 20), (2, 5);
> INSERT 0 3
CREATE MATERIALIZED VIEW totals (route, total) AS SELECT route, sum(value) FROM readings GROUP BY route;
> SELECT 2
CREATE UNIQUE INDEX ON totals (route);
> CREATE INDEX

-- It keeps its rows until it is refreshed, and nothing else writes it.
INSERT INTO readings VALUES (3, 1);
> INSERT 0 1
SELECT * FROM totals ORDER BY route;
> route int4 | total int8
> 1 | 30
> 2 | 5
INSERT INTO totals VALUES (9, 9);
> ERROR 42809
DELETE FROM totals;
> ERROR 42809
TRUNCATE totals;
> ERROR 42809
ALTER TABLE totals ADD note text;
> ERROR 42809
REFRESH MATERIALIZED VIEW CONCURRENTLY totals;
> REFRESH MATERIALIZED VIEW
SELECT * FROM totals ORDER BY route;
> route int4 | total int8
> 1 | 30
> 2 | 5
> 3 | 1

-- Its query follows renames, and does not depend on the search path.
CREATE MATERIALIZED VIEW copy AS SELECT * FROM readings WITH NO DATA;
> CREATE MATERIALIZED VIEW
SELECT * FROM copy;
> ERROR 55000
ALTER TABLE readings RENAME value TO amount;
> ALTER TABLE
ALTER TABLE readings ADD later int;
> ALTER TABLE
ALTER TABLE readings RENAME TO samples;
> ALTER TABLE
SET search_path = '';
> SET
REFRESH MATERIALIZED VIEW public.copy;
> REFRESH MATERIALIZED VIEW
RESET search_path;
> RESET
SELECT * FROM copy ORDER BY 1, 2;
> route int4 | value int4
> 1 | 10
> 1 | 20
> 2 | 5
> 3 | 1
SELECT matviewname, ispopulated, hasindexes FROM pg_matviews ORDER BY 1;
> matviewname name | ispopulated bool | hasindexes bool
> copy | t | f
> totals | t | t

DROP TABLE totals;
> ERROR 42809
DROP TABLE samples;
> ERROR 2BP01
ALTER TABLE samples ALTER amount TYPE bigint;
> ERROR 0A000
DROP MATERIALIZED VIEW copy;
> DROP MATERIALIZED VIEW
DROP TABLE samples CASCADE;
> NOTICE 00000
> DROP TABLE
SELECT count(*) FROM pg_matviews;
> count int8
> 0
