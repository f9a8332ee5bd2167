-- A view's column is computed where it is used, also within a subquery, a lateral list or a query that is NOT MATERIALIZED.
CREATE TABLE answers AS SELECT * FROM (VALUES (1, 'number', '5', 1), (2, 'text', 'x', 0), (3, 'number', '7', 2)) v (id, kind, value, n);
> SELECT 3
CREATE TABLE asked AS SELECT * FROM (VALUES (1, 6), (3, 6)) v (id, most);
> SELECT 2
CREATE VIEW numbers AS SELECT id, kind, value::int AS number, 10 / n AS share FROM answers;
> CREATE VIEW
SELECT (SELECT number WHERE kind = 'number'), EXISTS (SELECT FROM asked a WHERE a.id = v.id AND most < number) FROM numbers v ORDER BY id;
> number int4 | exists bool
> 5 | f
> NULL | f
> 7 | t
SELECT (SELECT (SELECT sum(number + share + b.most) FROM asked b) FROM asked a WHERE a.id = v.id), rank() OVER (ORDER BY -id) FROM numbers v;
> sum int8 | rank int8
> 36 | 1
> NULL | 2
> 42 | 3
SELECT id FROM numbers v WHERE 5 NOT IN (SELECT number FROM asked a WHERE a.id = v.id) ORDER BY id;
> id int4
> 2
> 3
SELECT CASE WHEN kind = 'number' THEN x END FROM answers, LATERAL (VALUES (value::int)) v (x) ORDER BY id;
> case int4
> 5
> NULL
> 7
SELECT CASE WHEN kind = 'number' THEN x END FROM answers LEFT JOIN LATERAL (SELECT value::int AS x) s ON true ORDER BY id;
> case int4
> 5
> NULL
> 7
WITH w AS NOT MATERIALIZED (SELECT * FROM numbers)
SELECT id, (SELECT number FROM w WHERE w.id = a.id), (SELECT share FROM w WHERE w.id = a.id) FROM asked a ORDER BY id;
> id int4 | number int4 | share int4
> 1 | 5 | 10
> 3 | 7 | 5
-- Each reference sees the names that were in sight of the definition.
WITH asked AS NOT MATERIALIZED (SELECT id + 1 AS id FROM asked), w (x) AS NOT MATERIALIZED (SELECT max(id) FROM asked)
SELECT * FROM w, (WITH asked AS (SELECT 9 AS id) SELECT * FROM w) s, asked ORDER BY id;
> x int4 | x int4 | id int4
> 4 | 4 | 2
> 4 | 4 | 4
-- What nothing reads is not computed.
SELECT id FROM (SELECT id, sum(number) OVER () FROM numbers) s ORDER BY id;
> id int4
> 1
> 2
> 3
SELECT (s).id FROM (SELECT id, value::int FROM answers) s ORDER BY 1;
> id int4
> 1
> 2
> 3
-- A round of a recursion is still named only once.
WITH RECURSIVE r (n) AS (
    SELECT 2 UNION ALL (WITH w AS NOT MATERIALIZED (SELECT * FROM r) SELECT a.n * b.n FROM w a, w b WHERE a.n < 10))
SELECT * FROM r;
> n int4
> 2
> 4
> 16
