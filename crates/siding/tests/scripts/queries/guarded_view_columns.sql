-- A view's computed column is computed where it is used, so it does not fail on rows that are left out.
CREATE TABLE answers (id int PRIMARY KEY, question int, value text);
> CREATE TABLE
INSERT INTO answers VALUES (1, 1, '5'), (2, 2, 'fine'), (3, 1, '7');
> INSERT 0 3
CREATE TABLE questions (id int PRIMARY KEY, is_numeric boolean);
> CREATE TABLE
INSERT INTO questions VALUES (1, true), (2, false), (3, true);
> INSERT 0 3
CREATE VIEW numbers AS SELECT id, question, value::int AS number, coalesce(value, 'none') AS shown FROM answers;
> CREATE VIEW
CREATE VIEW doubles AS SELECT id, question, 2 * number AS twice FROM numbers;
> CREATE VIEW
SELECT twice FROM doubles WHERE question IN (SELECT id FROM questions WHERE is_numeric) ORDER BY 1;
> twice int4
> 10
> 14
SELECT q.id, number, shown FROM questions q LEFT JOIN numbers n ON n.question = q.id WHERE is_numeric ORDER BY 1, 2;
> id int4 | number int4 | shown text
> 1 | 5 | 5
> 1 | 7 | 7
> 3 | NULL | NULL
SELECT q.id, CASE WHEN is_numeric THEN number END, shown FROM questions q FULL JOIN numbers n ON n.question = q.id ORDER BY 1, 2;
> id int4 | case int4 | shown text
> 1 | 5 | 5
> 1 | 7 | 7
> 2 | NULL | fine
> 3 | NULL | NULL
SELECT number, count(*) FROM numbers n JOIN questions q ON q.id = n.question AND is_numeric GROUP BY number ORDER BY 1;
> number int4 | count int8
> 5 | 1
> 7 | 1
SELECT sum(number) FILTER (WHERE question = 1) OVER (ORDER BY id) FROM numbers ORDER BY id;
> sum int8
> 5
> 5
> 12
CREATE TABLE copied (n int);
> CREATE TABLE
INSERT INTO copied SELECT CASE WHEN question = 1 THEN number END FROM numbers RETURNING n;
> n int4
> 5
> NULL
> 7
> INSERT 0 3
UPDATE copied SET n = twice FROM doubles d JOIN questions q ON q.id = d.question WHERE is_numeric AND d.id = 1 AND n = 5 RETURNING n, twice;
> n int4 | twice int4
> 10 | 10
> UPDATE 1
SELECT x FROM (SELECT id + 1 AS next FROM answers) a, LATERAL (WITH w AS MATERIALIZED (SELECT next AS x) SELECT x FROM w) b ORDER BY 1;
> x int4
> 2
> 3
> 4
