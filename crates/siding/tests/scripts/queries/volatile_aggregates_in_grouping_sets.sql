-- An aggregate's argument and FILTER are evaluated once for each row, so the totals of a ROLLUP agree with its groups.
CREATE SEQUENCE s;
> CREATE SEQUENCE
SELECT i / 10 AS tens, sum(nextval('s')) FROM generate_series(1, 4) i GROUP BY ROLLUP (1) ORDER BY 1;
> tens int4 | sum numeric
> 0 | 10
> NULL | 10
SELECT i / 10 AS tens, count(*) FILTER (WHERE nextval('s') % 2 = 0) FROM generate_series(1, 4) i GROUP BY ROLLUP (1) ORDER BY 1;
> tens int4 | count int8
> 0 | 2
> NULL | 2
SELECT currval('s');
> currval int8
> 8
