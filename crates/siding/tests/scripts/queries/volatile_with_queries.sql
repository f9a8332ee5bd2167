-- A volatile query of WITH that reads an outer value runs once for each outer row, however often it is read.
CREATE TABLE orders AS SELECT i AS id, 1 AS branch FROM generate_series(1, 100) i;
> SELECT 100
SELECT count(DISTINCT a), bool_and(a = b) FROM orders o,
LATERAL (WITH n AS (SELECT gen_random_uuid() AS u, o.branch) SELECT x.u AS a, y.u AS b FROM n x JOIN n y USING (branch)) s;
> count int8 | bool_and bool
> 100 | t
SELECT count(DISTINCT u) FROM (SELECT (WITH n AS (SELECT gen_random_uuid() AS u, o.branch) SELECT (SELECT u FROM n)) AS u FROM orders o) s;
> count int8
> 100
SELECT count(DISTINCT u) FROM orders o,
LATERAL (WITH n AS (SELECT gen_random_uuid() AS u, o.branch), m AS MATERIALIZED (SELECT * FROM n) SELECT min(u::text) AS u FROM m) s;
> count int8
> 100
SELECT count(DISTINCT u) FROM (SELECT (WITH n AS (SELECT gen_random_uuid() AS u) SELECT u FROM n WHERE o.id > 0) AS u FROM orders o) s;
> count int8
> 1
