-- A window's FILTER is tested once for each row, however many frames the row is in.
CREATE TEMP SEQUENCE tests;
> CREATE SEQUENCE
SELECT max(total) FROM (
    SELECT sum(n) FILTER (WHERE nextval('tests') > 0 AND n % 2 = 0)
        OVER (ORDER BY n ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW) AS total
    FROM generate_series(1, 20) n
) s;
> max int8
> 110
SELECT currval('tests');
> currval int8
> 20
