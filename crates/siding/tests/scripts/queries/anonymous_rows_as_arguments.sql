-- A polymorphic function does not force one anonymous row into the fields of another.
SELECT ARRAY[ROW(1)] || ROW(2.5), ARRAY[ROW(1)] || ARRAY[ROW(2.5)], array_append(ARRAY[ROW(1)], ROW('a'::text, 2));
> ?column? _record | ?column? _record | array_append _record
> {(1),(2.5)} | {(1),(2.5)} | {(1),"(a,2)"}
SELECT ARRAY[ROW(1.0::numeric(3, 1))] || ROW(2.55), array_replace(ARRAY[ROW(1)], ROW(1), ROW(2.5));
> ?column? _record | array_replace _record
> {(1.0),(2.55)} | {(2.5)}
SELECT lag(r, 1, ROW(2.5)) OVER () FROM (SELECT ROW(1) AS r) s;
> lag record
> (2.5)
SELECT to_json(ARRAY[a] || b) FROM (SELECT 1 AS id) a, (SELECT 2 AS mm) b;
> to_json json
> [{"id":1},{"mm":2}]
WITH RECURSIVE r (n, path) AS (
    SELECT 1, ARRAY[ROW(1, 'a'::varchar(1))]
    UNION ALL SELECT n + 1, path || ROW(n + 1, 'bcd'::text) FROM r WHERE n < 3 AND ROW(n + 1, 'bcd'::text) <> ALL (path)
) SELECT * FROM r ORDER BY path;
> n int4 | path _record
> 1 | {"(1,a)"}
> 2 | {"(1,a)","(2,bcd)"}
> 3 | {"(1,a)","(2,bcd)","(3,bcd)"}
SELECT array_position(ARRAY[ROW(1, 2), ROW(2, 2)], ROW(2, 2)), array_remove(ARRAY[ROW(1, 2)], ROW(2, 2.4));
> array_position int4 | array_remove _record
> 2 | {"(1,2)"}
SELECT array_position(ARRAY[ROW(1, 2)], ROW(1, 2.4));
> ERROR 42804
SELECT array_remove(ARRAY[ROW(1, 2)], ROW(1, 2.0));
> ERROR 42804
SELECT ARRAY[ROW(1, 2)] @> ARRAY[ROW(1, 2.0)];
> ERROR 42804
SELECT max(r) FROM (VALUES (ARRAY[ROW(2.5)]), (ARRAY[ROW(3)])) v (r);
> ERROR 42804
