-- Anonymous rows whose fields differ only in length, scale or width keep their values, and their fields can be read.
CREATE TABLE t (id int PRIMARY KEY, code varchar(4), note text, mm numeric(6, 2));
> CREATE TABLE
INSERT INTO t VALUES (1, 'a', 'a longer note', 2);
> INSERT 0 1
SELECT (r).f1 FROM (SELECT ROW(id, code) AS r FROM t UNION ALL SELECT ROW(id, note) FROM t) s;
> f1 int4
> 1
> 1
SELECT (r).id, to_json(r) FROM (
    SELECT a AS r FROM (SELECT id, mm FROM t) a UNION ALL SELECT b FROM (SELECT id, mm / 7 AS part FROM t) b
) s;
> id int4 | to_json json
> 1 | {"id":1,"mm":2.00}
> 1 | {"id":1,"part":0.28571428571428571429}
SELECT r, to_json(r) FROM (VALUES (ROW(1, 'a'::varchar(1))), (ROW(5000000000, 'long'::text))) v (r);
> r record | to_json json
> (1,a) | {"f1":1,"f2":"a"}
> (5000000000,long) | {"f1":5000000000,"f2":"long"}
WITH RECURSIVE r (n, p) AS (
    SELECT id, ROW(mm, code) FROM t UNION ALL SELECT n + 1, ROW(mm / 7, note::varchar) FROM r, t WHERE n < 2
) SELECT * FROM r;
> n int4 | p record
> 1 | (2.00,a)
> 2 | (0.28571428571428571429,"a longer note")
WITH RECURSIVE r (n, p) AS (SELECT 1, ROW(1, 2) UNION ALL SELECT n + 1, ROW(n::bigint, 2) FROM r WHERE n < 3) SELECT * FROM r;
> n int4 | p record
> 1 | (1,2)
> 2 | (1,2)
> 3 | (2,2)
