-- A view's column of any size fails only on the rows for which it is used.
CREATE TABLE answers AS SELECT * FROM (VALUES (0, '7'), (1, 'fine')) v (kind, value);
> SELECT 2
DO $$
BEGIN
    EXECUTE format('CREATE VIEW numbers AS SELECT kind, CASE %s END AS number FROM answers',
        (SELECT string_agg(format('WHEN kind = %s THEN value::int', i), ' ') FROM generate_series(0, 500) i));
END $$;
> DO
CREATE VIEW squares AS SELECT kind, number * number AS square FROM numbers;
> CREATE VIEW
SELECT CASE WHEN kind = 0 THEN square + square END FROM squares;
> case int4
> 98
> NULL
SELECT sum(number) FILTER (WHERE kind = 0) FROM numbers;
> sum int8
> 7
SELECT number FROM numbers JOIN (VALUES (0), (2)) v (wanted) ON kind + 0 = wanted;
> number int4
> 7
SELECT number FROM numbers;
> ERROR 22P02
