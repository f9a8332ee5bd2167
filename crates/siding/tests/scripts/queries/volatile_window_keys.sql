-- A volatile key has one value for a row: in the sort, in the partitions, in a frame and in the result.
SELECT count(*) FROM (SELECT DISTINCT floor(random() * 3), count(*) OVER (PARTITION BY floor(random() * 3)) FROM generate_series(1, 1000)) s;
> count int8
> 3
SELECT count(DISTINCT n) FROM (SELECT count(*) OVER (ORDER BY floor(random() * 3) RANGE BETWEEN 5 PRECEDING AND 0 FOLLOWING) AS n FROM generate_series(1, 1000)) s;
> count int8
> 3
