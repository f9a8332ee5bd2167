-- Anonymous rows with unlike fields can be mixed. It is an error only to compare or to read the fields that differ.
SELECT ROW(1, 2.5) UNION SELECT ROW(2, 2) ORDER BY 1;
> row record
> (1,2.5)
> (2,2)
SELECT ROW(1, 2.0) UNION SELECT ROW(1, 2);
> ERROR 42804
SELECT ROW(1, 2.5) EXCEPT SELECT ROW(2, 2);
> row record
> (1,2.5)
SELECT ROW(1, 2.0) INTERSECT SELECT ROW(1, 2);
> ERROR 42804
SELECT ROW(1) UNION SELECT ROW(2, 2) ORDER BY 1;
> row record
> (1)
> (2,2)
SELECT ROW(1) UNION SELECT ROW(1, 2);
> ERROR 42804
SELECT ARRAY[ROW(1, 2.0)] UNION SELECT ARRAY[ROW(1, 2)];
> ERROR 42804
SELECT ROW(ROW(2.0)) UNION SELECT ROW(ROW(2));
> ERROR 42804
SELECT r FROM (VALUES (ROW(3, 'a'::text)), (ROW(1, 2.0)), (ROW(2, 2))) v (r) ORDER BY r DESC;
> r record
> (3,a)
> (2,2)
> (1,2.0)
SELECT r FROM (VALUES (1, ROW(2.0)), (2, ROW(2))) v (n, r) ORDER BY n, r;
> r record
> (2.0)
> (2)
SELECT r FROM (VALUES (ROW(2.5)), (ROW(3))) v (r) ORDER BY r;
> ERROR 42804
SELECT r FROM (VALUES (ROW(2.0)), (ROW(2))) v (r) GROUP BY r;
> ERROR 42804
SELECT count(DISTINCT r) FROM (VALUES (ROW(2.0)), (ROW(2))) v (r);
> ERROR 42804
SELECT array_agg(r ORDER BY r) FROM (VALUES (ROW(2.5)), (ROW(3))) v (r);
> ERROR 42804
SELECT rank() OVER (ORDER BY r) FROM (VALUES (ROW(2.5)), (ROW(3))) v (r);
> ERROR 42804
SELECT r = ROW(1, 2) FROM (VALUES (ROW(2, 2.0)), (ROW(1, 2))) v (r);
> ?column? bool
> f
> t
SELECT r = ROW(1, 2) FROM (VALUES (ROW(1, 2.0)), (ROW(1, 2))) v (r);
> ERROR 42804
SELECT greatest(r, ROW(3)) FROM (VALUES (ROW(2.5)), (ROW(2))) v (r);
> ERROR 42804
SELECT count(*) FROM (VALUES (ROW(2.0)), (ROW(3))) v (r) JOIN (SELECT ROW(n) AS r FROM generate_series(1, 500) n) w USING (r);
> ERROR 42804
SELECT r IN (SELECT ROW(n) FROM generate_series(1, 500) n) FROM (VALUES (ROW(2.0)), (ROW(3))) v (r);
> ERROR 42804
SELECT (r).f1 FROM (SELECT ROW(1, 2) AS r UNION ALL SELECT ROW(2, 2.5) UNION ALL SELECT NULL) s;
> f1 int4
> 1
> 2
> NULL
SELECT (r).f2 FROM (SELECT ROW(1, 2) AS r UNION ALL SELECT ROW(2, 2.5)) s;
> ERROR 42804
SELECT (r).f2 FROM (SELECT 1 AS n, ROW(1, 2) AS r UNION ALL SELECT 2, ROW(2, 2.5)) s WHERE n = 1;
> f2 int4
> 2
SELECT (r).* FROM (SELECT ROW(1, 2) AS r UNION ALL SELECT ROW(2, 2.5)) s;
> ERROR 42804
SELECT to_json(r), r::text FROM (SELECT ROW(1, 2) AS r UNION ALL SELECT ROW(date '2020-01-01')) s;
> to_json json | r text
> {"f1":1,"f2":2} | (1,2)
> {"f1":"2020-01-01"} | (2020-01-01)
WITH RECURSIVE r (n, p) AS (
    SELECT 1, ROW(timestamp '2020-01-01') UNION ALL SELECT 2, ROW(date '2020-01-02') FROM r WHERE n = 1
) SELECT p FROM r;
> p record
> ("2020-01-01 00:00:00")
> (2020-01-02)
WITH RECURSIVE r (p) AS (SELECT ROW(2) UNION SELECT ROW(2.0) FROM r) SELECT p FROM r;
> p record
> (2)
> (2.0)
WITH RECURSIVE r (n, p) AS (
    SELECT 1, ARRAY[ROW(1)] UNION ALL SELECT n + 1, ARRAY[ROW(2.5)] FROM r WHERE n < 3
) SELECT p FROM r;
> p _record
> {(1)}
> {(2.5)}
> {(2.5)}
