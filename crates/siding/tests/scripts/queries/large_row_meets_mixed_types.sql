-- A large row meets each row of a long list by that row's own operators, and not in a type that is common to the list.
-- PostgreSQL would spend minutes on compiling these expressions.
SET jit = off;
> SET
CREATE TABLE t AS SELECT 9007199254740993 AS big, 0.1::real AS ratio, date '2020-01-01' AS day, 1 AS b;
> SELECT 1
CREATE FUNCTION found_in(field text, items text, other text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    answer boolean;
BEGIN
    EXECUTE format('SELECT (%s, CASE %s END) IN (%s%s) FROM t', field,
        (SELECT string_agg(format('WHEN b = %s THEN b', i), ' ') FROM generate_series(1, 100) i),
        items, repeat(format(', (%s, 0)', other), 1000)) INTO answer;
    RETURN answer;
END $$;
> CREATE FUNCTION
SELECT found_in('big', '(9007199254740992, 1), (0.5::float8, 1)', '0');
> found_in bool
> f
SELECT found_in('big', '(9007199254740993, 1), (0.5::float8, 1)', '0');
> found_in bool
> t
SELECT found_in('ratio', '(0.1, 1)', '0');
> found_in bool
> f
SELECT found_in('ratio', '(''0.1'', 1)', '0');
> found_in bool
> t
SELECT found_in('day', '(''2020-01-01 10:00'', 1), (now(), 1)', 'NULL');
> found_in bool
> t
SELECT found_in('day', '(NULL, 1)', 'NULL');
> found_in bool
> NULL
