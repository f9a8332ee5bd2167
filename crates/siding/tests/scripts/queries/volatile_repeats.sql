-- Equal volatile calls are separate values, but ORDER BY and GROUP BY may still name one by repeating it.
CREATE TABLE t AS SELECT generate_series(1, 50) AS n;
> SELECT 50
SELECT count(*) FROM (SELECT DISTINCT random() AS a, random() AS b, random() AS c FROM t ORDER BY 2) s WHERE a = b OR b = c OR a = c;
> count int8
> 0
SELECT count(*) FROM (SELECT random() AS a, random() AS b FROM t GROUP BY 1, 2) s WHERE a = b;
> count int8
> 0
SELECT count(*) FROM (SELECT DISTINCT (SELECT random()) AS a, (SELECT random()) AS b FROM t) s WHERE a = b;
> count int8
> 0
SELECT count(*) FROM (SELECT sum(random()) OVER () AS a, sum(random()) OVER () AS b FROM t) s WHERE a = b;
> count int8
> 0
SELECT count(*) FROM (SELECT DISTINCT sum(random()) FROM t GROUP BY n ORDER BY sum(random())) s;
> count int8
> 50
SELECT count(*) FROM (SELECT (SELECT random() + n) FROM t GROUP BY (SELECT random() + n)) s;
> count int8
> 50
