-- A row within a row is one value, in which NULLs are equal.
SELECT (a, 1) = (b, 1) AS same, (a, 1) < (b, 2) AS less, (a, 1) IN ((b, 1), (b, 2)) AS listed
FROM (SELECT 1 AS x, NULL::int AS y) a, (SELECT 1 AS x, NULL::int AS y) b;
> same bool | less bool | listed bool
> t | t | t
SELECT (ROW(1, NULL::int), 1) = (ROW(1, NULL::int), 1) AS same, (ROW(1, NULL::int), 1) > (ROW(1, 2), 1) AS greater;
> same bool | greater bool
> t | t
-- It is evaluated once, and so is a volatile subquery.
CREATE SEQUENCE s;
> CREATE SEQUENCE
SELECT (ROW(nextval('s'), 1), 5) < (ROW(2::bigint, 1), 0) AS less, currval('s');
> less bool | currval int8
> t | 1
SELECT ((SELECT nextval('s') WHERE i > 0), 5) < (3, 0) AS less, currval('s') FROM generate_series(1, 1) i;
> less bool | currval int8
> t | 2
