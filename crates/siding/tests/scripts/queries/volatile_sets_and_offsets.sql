-- Equal volatile calls that return sets are separate calls, unless ORDER BY repeats a column.
CREATE SEQUENCE s;
> CREATE SEQUENCE
SELECT unnest(ARRAY[nextval('s')]) AS a, unnest(ARRAY[nextval('s')]) AS b;
> a int8 | b int8
> 1 | 2
SELECT unnest(ARRAY[nextval('s'), -nextval('s')]) AS a ORDER BY 1;
> a int8
> -4
> 3
-- The rows that OFFSET skips have their effects.
SELECT nextval('s') FROM generate_series(1, 3) OFFSET 2;
> nextval int8
> 7
SELECT nextval('s') FROM generate_series(1, 5) i ORDER BY -i OFFSET 1 LIMIT 1;
> nextval int8
> 9
SELECT currval('s');
> currval int8
> 9
