-- A UNION ALL is run again for a locked row that has changed, also if it is in WITH or tied to that row indirectly.
CREATE TABLE crews AS SELECT * FROM (VALUES (1, 'north'), (2, 'south')) v (id, name);
> SELECT 2
CREATE TABLE guests AS SELECT 3 AS id, 'east' AS name;
> SELECT 1
CREATE VIEW everyone AS TABLE crews UNION ALL TABLE guests;
> CREATE VIEW
CREATE TABLE jobs AS SELECT 1 AS id, 1 AS crew, 'north' AS note;
> SELECT 1
UPDATE jobs SET crew = 1 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 3 WHERE id = 1;
> UPDATE 1
a& WITH k AS (TABLE crews), u AS (TABLE k UNION ALL TABLE guests), c AS (SELECT id + 0 AS id, upper(name) AS name FROM u) SELECT j.crew, c.* FROM jobs j JOIN c ON c.id = j.crew FOR UPDATE;
b: COMMIT;
> COMMIT
a: wait;
> crew int4 | id int4 | name text
> 3 | 3 | EAST
UPDATE jobs SET crew = 9 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2 WHERE id = 1;
> UPDATE 1
a& WITH c AS (TABLE everyone) SELECT j.crew, c.* FROM jobs j LEFT JOIN c ON c.id = j.crew FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> crew int4 | id int4 | name text
> 2 | 2 | south
UPDATE jobs SET crew = 1 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2 WHERE id = 1;
> UPDATE 1
a& WITH c AS (TABLE everyone) SELECT * FROM (SELECT crew, name FROM jobs j JOIN c ON c.id = j.crew FOR SHARE OF j) s FOR UPDATE;
b: COMMIT;
> COMMIT
a: wait;
> crew int4 | name text
> 2 | south
-- One that is materialized keeps its row.
UPDATE jobs SET crew = 1 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2 WHERE id = 1;
> UPDATE 1
a& WITH c AS MATERIALIZED (TABLE everyone) UPDATE jobs SET note = c.name FROM c WHERE c.id = crew;
b: COMMIT;
> COMMIT
a: wait;
> UPDATE 0
-- It can still be read by the rest of the statement.
WITH k AS (TABLE crews), c AS (TABLE k UNION ALL TABLE guests) UPDATE jobs SET note = c.name FROM c WHERE c.id = crew RETURNING note, (SELECT count(*) FROM c);
> note text | count int8
> south | 3
> UPDATE 1
-- Through a later union.
UPDATE jobs SET crew = 1 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 3 WHERE id = 1;
> UPDATE 1
a& UPDATE jobs j SET note = c.name FROM everyone c, everyone d WHERE c.id = d.id AND d.id = j.crew RETURNING j.*;
b: COMMIT;
> COMMIT
a: wait;
> id int4 | crew int4 | note text
> 1 | 3 | east
> UPDATE 1
UPDATE jobs SET crew = 1 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET note = 'south' WHERE id = 1;
> UPDATE 1
a& SELECT j.note, c.* FROM jobs j LEFT JOIN (everyone c JOIN everyone d ON d.id = c.id) ON d.name = j.note FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> note text | id int4 | name text
> south | 2 | south
-- Through a WHERE above its left join.
UPDATE jobs SET crew = 1 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2 WHERE id = 1;
> UPDATE 1
a& SELECT j.crew, c.* FROM jobs j LEFT JOIN everyone c ON true WHERE c.id = j.crew OR c.id IS NULL FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> crew int4 | id int4 | name text
> 2 | 2 | south
UPDATE jobs SET crew = 1 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 9 WHERE id = 1;
> UPDATE 1
a& SELECT j.crew, c.* FROM jobs j LEFT JOIN everyone c ON true WHERE c.id = j.crew OR c.id IS NULL FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> crew int4 | id int4 | name text
-- Through a volatile condition, or a column that is too large to be written out in a condition.
UPDATE jobs SET crew = 1 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2 WHERE id = 1;
> UPDATE 1
a& SELECT j.crew, c.* FROM jobs j JOIN everyone c ON c.id = j.crew + (random() * 0)::int FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> crew int4 | id int4 | name text
> 2 | 2 | south
UPDATE jobs SET crew = 1 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2 WHERE id = 1;
> UPDATE 1
a& SELECT j.crew, c.name FROM jobs j JOIN (SELECT name, greatest(id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id, id) AS id FROM everyone) c ON c.id = j.crew FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> crew int4 | name text
> 2 | south
