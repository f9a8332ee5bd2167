-- A view's column that must be computed early fails only for the rows where its value is used.
SET jit = off;
> SET
CREATE TABLE answers AS SELECT * FROM (VALUES (1, 'text', 'fine'), (2, 'number', '7'), (3, 'text', 'fine')) v (id, kind, value);
> SELECT 3
CREATE FUNCTION parsed(value text) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN value::int; END';
> CREATE FUNCTION
CREATE VIEW numbers AS SELECT id, kind, value::int AS number, parsed(value) AS called, (SELECT value::int) AS asked FROM answers;
> CREATE VIEW
SELECT (WITH n AS MATERIALIZED (SELECT number, called, asked WHERE kind = 'number') SELECT number + called + asked FROM n) FROM numbers ORDER BY id;
> ?column? int4
> NULL
> 21
> NULL
SELECT id, l.* FROM numbers, LATERAL (WITH n AS MATERIALIZED (SELECT number + 1 AS next WHERE kind = 'number') TABLE n) l;
> id int4 | next int4
> 2 | 8
SELECT id FROM numbers WHERE EXISTS (WITH n AS MATERIALIZED (SELECT number WHERE kind = 'number') TABLE n);
> id int4
> 2
SELECT (WITH RECURSIVE n (i) AS (SELECT number WHERE kind = 'number' UNION SELECT i - 1 FROM n WHERE i > 1) SELECT sum(i) FROM n) FROM numbers ORDER BY id;
> sum int8
> NULL
> 28
> NULL
SELECT (WITH n AS MATERIALIZED (SELECT number) TABLE n) FROM numbers;
> ERROR 22P02
SELECT (WITH n AS MATERIALIZED (SELECT called) SELECT count(called) FROM n) FROM numbers;
> ERROR 22P02
-- This column is too large to be copied to each of its uses.
DO $$ BEGIN EXECUTE format('CREATE VIEW large AS SELECT id, kind, CASE %s END AS number FROM answers',
    (SELECT string_agg(format('WHEN id = %s THEN value::int', i), ' ') FROM generate_series(1, 1000) i)); END $$;
> DO
CREATE VIEW often AS SELECT id, number FROM large WHERE CASE WHEN id > 5 THEN number+number+number+number+number+number+number+number+number+number > 0 ELSE true END;
> CREATE VIEW
SELECT CASE WHEN kind = 'number' THEN number+number+number+number+number+number+number+number+number+number END FROM large ORDER BY id;
> case int4
> NULL
> 70
> NULL
SELECT number FROM often JOIN answers USING (id) WHERE kind = 'number';
> number int4
> 7
CREATE TABLE kept (id int, number int UNIQUE);
> CREATE TABLE
INSERT INTO kept VALUES (1, 1);
> INSERT 0 1
SELECT number FROM often;
> ERROR 22P02
SELECT count(number) FROM often;
> ERROR 22P02
SELECT count(DISTINCT number) FROM often;
> ERROR 22P02
SELECT count(*) FROM often WHERE number IS NULL;
> ERROR 22P02
SELECT coalesce(number, 0) > 0 FROM often;
> ERROR 22P02
SELECT 1 FROM often GROUP BY number;
> ERROR 22P02
SELECT id FROM often ORDER BY number;
> ERROR 22P02
SELECT count(*) FROM often a JOIN often b USING (number);
> ERROR 22P02
SELECT count(*) FROM often a, often b WHERE a.number IS DISTINCT FROM b.number;
> ERROR 22P02
SELECT count(*) FROM often WHERE number IN (SELECT number FROM kept);
> ERROR 22P02
SELECT count(*) FROM kept WHERE number NOT IN (SELECT number FROM often);
> ERROR 22P02
SELECT array_agg(number) FROM often;
> ERROR 22P02
SELECT to_json(often) FROM often;
> ERROR 22P02
SELECT lag(number) OVER (ORDER BY id) FROM often;
> ERROR 22P02
SELECT parsed(number::text) FROM often;
> ERROR 22P02
INSERT INTO kept TABLE often;
> ERROR 22P02
INSERT INTO kept TABLE often ON CONFLICT DO NOTHING;
> ERROR 22P02
UPDATE kept SET number = often.number FROM often WHERE often.id = kept.id;
> ERROR 22P02
CREATE TABLE copied AS TABLE often;
> ERROR 22P02
TABLE kept;
> id int4 | number int4
> 1 | 1
