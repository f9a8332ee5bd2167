-- The rows of a subquery that PostgreSQL plans by itself are locked before they are joined or sorted.
CREATE TABLE crews AS SELECT * FROM (VALUES (1, 'north'), (2, 'south'), (3, 'east'), (3, 'west')) v (id, name);
> SELECT 4
CREATE TABLE jobs AS SELECT * FROM (VALUES (1, 1, 'first'), (2, 2, 'second')) v (id, crew, note);
> SELECT 2
CREATE VIEW sorted AS SELECT * FROM jobs ORDER BY id;
> CREATE VIEW
CREATE VIEW guarded WITH (security_barrier) AS TABLE jobs;
> CREATE VIEW
CREATE VIEW named AS WITH unused AS (SELECT) TABLE jobs;
> CREATE VIEW
UPDATE jobs SET crew = 1 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 3 WHERE id = 1;
> UPDATE 1
a& SELECT j.id, c.name FROM sorted j JOIN crews c ON c.id = j.crew ORDER BY 1, 2 FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> id int4 | name text
> 1 | east
> 1 | west
> 2 | south
UPDATE jobs SET crew = 9 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2 WHERE id = 1;
> UPDATE 1
a& SELECT j.id, c.name FROM guarded j JOIN crews c ON c.id = j.crew ORDER BY 1 FOR SHARE;
b: COMMIT;
> COMMIT
a: wait;
> id int4 | name text
> 1 | south
> 2 | south
UPDATE jobs SET crew = 1 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2 WHERE id = 1;
> UPDATE 1
a& SELECT j.id, c.name FROM named j LEFT JOIN crews c ON c.id = j.crew ORDER BY 1 FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> id int4 | name text
> 1 | south
> 2 | south
UPDATE jobs SET crew = 1 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 3 WHERE id = 1;
> UPDATE 1
a& SELECT * FROM sorted ORDER BY crew FOR UPDATE;
b: COMMIT;
> COMMIT
a: wait;
> id int4 | crew int4 | note text
> 2 | 2 | second
> 1 | 3 | first
-- A lateral subquery whose rows are locked too still keeps them.
UPDATE jobs SET crew = 1 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2 WHERE id = 1;
> UPDATE 1
a& SELECT j.crew, c.name FROM jobs j, LATERAL (SELECT * FROM crews WHERE id = j.crew ORDER BY name) c ORDER BY j.id FOR UPDATE;
b: COMMIT;
> COMMIT
a: wait;
> crew int4 | name text
> 2 | north
> 2 | south
-- Rows that the conditions rule out are not locked, even if that follows only from the join.
UPDATE jobs SET crew = 1 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: SELECT id FROM jobs WHERE id = 1 FOR UPDATE;
> id int4
> 1
SELECT j.id FROM sorted j JOIN crews c ON c.id = j.crew WHERE j.note = 'second' FOR UPDATE OF j NOWAIT;
> id int4
> 2
SELECT j.id FROM sorted j JOIN crews c ON c.id = j.crew WHERE c.id = 2 FOR UPDATE OF j NOWAIT;
> id int4
> 2
SELECT j.id FROM (SELECT * FROM jobs FOR UPDATE NOWAIT) j JOIN crews c ON c.id = j.crew JOIN crews d ON d.id = c.id WHERE 2::int8 = d.id;
> id int4
> 2
SELECT j.id FROM sorted j JOIN (VALUES (2)) v (id) ON v.id = j.id FOR UPDATE OF j NOWAIT;
> id int4
> 2
WITH given AS (SELECT 1 AS after) SELECT j.id FROM guarded j, given WHERE j.id > given.after FOR UPDATE OF j NOWAIT;
> id int4
> 2
SELECT j.id FROM sorted j JOIN (SELECT id AS crew, upper(name) FROM crews WHERE id = 2) c USING (crew) FOR UPDATE OF j NOWAIT;
> id int4
> 2
SELECT j.id FROM sorted j JOIN crews c ON c.id = j.crew WHERE EXISTS (SELECT FROM crews d WHERE d.id = j.id AND d.id = 2) FOR UPDATE OF j NOWAIT;
> id int4
> 2
SELECT j.id FROM sorted j JOIN crews c ON c.id = j.crew WHERE (j.id, c.name) IN ((2, 'south'), (3, 'east')) FOR UPDATE OF j NOWAIT;
> id int4
> 2
CREATE FUNCTION my_crew() RETURNS int VOLATILE LANGUAGE plpgsql AS 'BEGIN RETURN 2; END';
> CREATE FUNCTION
SELECT j.id FROM sorted j LEFT JOIN crews c ON c.id = j.crew JOIN crews d ON d.id = j.id WHERE j.crew = my_crew() FOR UPDATE OF j NOWAIT;
> id int4
> 2
b: COMMIT;
> COMMIT
-- No condition is tested before the one that guards it.
WITH given AS (SELECT 'north'::text AS term) SELECT j.id FROM sorted j, given WHERE term ~ '^[0-9]+$' AND j.id = term::int FOR UPDATE OF j;
> id int4
SELECT j.id FROM sorted j, (SELECT * FROM (VALUES (0)) v (n) WHERE n <> 0) given WHERE j.id / n > 1 FOR UPDATE OF j;
> id int4
SELECT j.id FROM sorted j JOIN crews c ON c.id = j.crew AND j.id <> 1 AND random() < 2 WHERE my_crew() / (j.id - 1) > 0 FOR UPDATE OF j;
> id int4
> 2
SELECT c.id, (SELECT j.id FROM sorted j, (SELECT n, n + 1 AS next FROM (SELECT c.id - 1 AS n) v WHERE c.id <> 1) given WHERE j.id = 2 / n FOR UPDATE OF j) AS job
FROM crews c WHERE c.id < 3 ORDER BY 1;
> id int4 | job int4
> 1 | NULL
> 2 | 2
-- A cursor still knows its row.
BEGIN;
> BEGIN
DECLARE next CURSOR FOR SELECT j.id FROM sorted j JOIN crews c ON c.id = j.crew WHERE j.id = 2 FOR UPDATE OF j;
> DECLARE CURSOR
FETCH next;
> id int4
> 2
> FETCH 1
UPDATE jobs SET note = 'current' WHERE CURRENT OF next RETURNING *;
> id int4 | crew int4 | note text
> 2 | 2 | current
> UPDATE 1
COMMIT;
> COMMIT
