-- A view's column that calls a function or has a subquery fails only on the rows for which it is used.
CREATE TABLE answers (id int PRIMARY KEY, kind int, value text);
> CREATE TABLE
INSERT INTO answers SELECT n, n % 3, CASE WHEN n % 3 = 0 THEN 'n/a' ELSE n::text END FROM generate_series(1, 600) n;
> INSERT 0 600
CREATE TABLE jobs AS SELECT n AS id, n % 600 AS answer, 0 AS result FROM generate_series(1, 3000) n WHERE n % 3 > 0;
> SELECT 2000
CREATE TABLE units AS SELECT n::text AS code, n AS factor FROM generate_series(1, 600) n;
> SELECT 600
INSERT INTO units VALUES ('n/a', 0), ('n/a', 0);
> INSERT 0 2
CREATE FUNCTION number(text) RETURNS int STABLE STRICT LANGUAGE plpgsql SET application_name = 'within' AS $$
BEGIN
    RETURN $1::int;
END $$;
> CREATE FUNCTION
CREATE VIEW numbers AS SELECT id, kind, number(value), value::int AS plain,
    (SELECT factor FROM units WHERE code = value) AS factor,
    (SELECT sum(600 / u.factor) FROM units u JOIN units v USING (factor) WHERE u.code = value) AS share
FROM answers;
> CREATE VIEW
SELECT sum(number), sum(factor), sum(share), max(current_setting('application_name')) = 'within'
FROM jobs JOIN numbers ON numbers.id + 0 = answer;
> sum int8 | sum int8 | sum numeric | ?column? bool
> 600000 | 600000 | 14230 | f
SELECT sum(CASE WHEN kind > 0 THEN number + factor END) OVER () FROM numbers LIMIT 1;
> sum int8
> 240000
SELECT sum(number) OVER () FROM numbers LIMIT 1;
> ERROR 22P02
SELECT sum(factor) OVER () FROM numbers LIMIT 1;
> ERROR 21000
SELECT sum(n) FROM (
    SELECT CASE WHEN kind > 0 THEN number + plain END AS n
    FROM jobs LEFT JOIN numbers ON numbers.id + 0 = answer + 1 FOR UPDATE OF jobs
) s;
> sum int8
> 601000
SELECT sum(n) FROM (
    SELECT CASE WHEN kind > 0 THEN number + plain END AS n
    FROM jobs JOIN numbers ON numbers.id + 0 = answer + 1 FOR UPDATE
) s;
> sum int8
> 601000
UPDATE jobs SET result = CASE WHEN kind > 0 THEN number + factor END FROM numbers WHERE numbers.id + 0 = answer + 1;
> UPDATE 2000
SELECT count(result), sum(result) FROM jobs;
> count int8 | sum int8
> 1000 | 601000
-- A query of WITH that has failed for one reader fails for the next too.
WITH shares AS MATERIALIZED (SELECT code, 600 / factor AS share FROM units)
SELECT sum(CASE WHEN kind > 2 THEN share ELSE 1 END) OVER ()
FROM (SELECT kind, (SELECT share FROM shares WHERE code = value LIMIT 1) FROM answers) s LIMIT 1;
> sum int8
> 600
WITH shares AS MATERIALIZED (SELECT code, 600 / factor AS share FROM units)
SELECT sum(share) OVER ()
FROM (SELECT kind, (SELECT share FROM shares WHERE code = value LIMIT 1) FROM answers) s LIMIT 1;
> ERROR 22012
-- After a wait for a lock, a job that has lost its partner has NULL, and a locked answer has its new value.
a: BEGIN;
> BEGIN
a: UPDATE jobs SET answer = -5 WHERE id = 1;
> UPDATE 1
a: UPDATE answers SET value = '1000000' WHERE id = 2;
> UPDATE 1
b& SELECT count(n), sum(n) FROM (
    SELECT CASE WHEN id = 1 OR kind > 0 THEN number + plain END AS n
    FROM jobs LEFT JOIN (SELECT id AS key, kind, number, plain FROM numbers) n ON key + 0 = answer FOR UPDATE OF jobs
) s;
a: COMMIT;
> COMMIT
b: wait;
> count int8 | sum int8
> 1999 | 1199998
a: BEGIN;
> BEGIN
a: UPDATE answers SET value = '2000000' WHERE id = 2;
> UPDATE 1
b& SELECT sum(number), sum(plain) FROM (SELECT * FROM jobs JOIN numbers ON numbers.id + 0 = answer FOR UPDATE) s;
a: COMMIT;
> COMMIT
b: wait;
> sum int8 | sum int8
> 10599989 | 10599989
