-- Anonymous rows keep their own names and values, whatever they are put beside.
SELECT to_json(x), to_jsonb(x) FROM (SELECT a AS x FROM (SELECT 1 AS id) a UNION ALL SELECT b FROM (SELECT 2 AS mm) b) q;
> to_json json | to_jsonb jsonb
> {"id":1} | {"id": 1}
> {"mm":2} | {"mm": 2}
SELECT (x).id FROM (SELECT a AS x FROM (SELECT 1 AS id) a UNION ALL SELECT b FROM (SELECT 2 AS id) b) q;
> id int4
> 1
> 2
SELECT ROW(1.0::numeric(5, 1)) UNION ALL SELECT ROW(2.555);
> row record
> (1.0)
> (2.555)
SELECT to_json(x), x FROM (SELECT ARRAY[ROW(1)] AS x UNION ALL SELECT ARRAY[ROW(2.5, 'a'::text)]) q;
> to_json json | x _record
> [{"f1":1}] | {(1)}
> [{"f1":2.5,"f2":"a"}] | {"(2.5,a)"}
SELECT ROW(1, 2) UNION ALL SELECT NULL;
> row record
> (1,2)
> NULL
CREATE TABLE t AS SELECT 1 AS a, 2.5::numeric(5, 1) AS b;
> SELECT 1
SELECT t = ROW(1, 2.54), t = ROW(1, 2.5), ROW(1, 2.46) < t FROM t;
> ?column? bool | ?column? bool | ?column? bool
> f | t | t
