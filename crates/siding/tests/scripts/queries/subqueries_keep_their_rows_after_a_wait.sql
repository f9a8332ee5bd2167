-- A subquery that PostgreSQL plans by itself keeps the row that it gave, although a locked row that it read has changed.
CREATE TABLE crews AS SELECT * FROM (VALUES (1, 'north'), (2, 'south')) v (id, name);
> SELECT 2
CREATE TABLE jobs AS SELECT 1 AS id, 1 AS crew;
> SELECT 1
UPDATE jobs SET crew = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2;
> UPDATE 1
a& SELECT * FROM jobs j LEFT JOIN LATERAL (SELECT name FROM crews WHERE id = j.crew LIMIT 1) c ON true FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> id int4 | crew int4 | name text
> 1 | 2 | north
UPDATE jobs SET crew = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2;
> UPDATE 1
a& SELECT * FROM jobs j, LATERAL (SELECT name || j.crew AS label FROM crews WHERE id = j.crew ORDER BY id) c FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> id int4 | crew int4 | label text
> 1 | 2 | north1
UPDATE jobs SET crew = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2;
> UPDATE 1
a& SELECT * FROM jobs j, LATERAL (SELECT name FROM crews WHERE id = j.crew LIMIT 1) c FOR UPDATE;
b: COMMIT;
> COMMIT
a: wait;
> id int4 | crew int4 | name text
> 1 | 2 | north
UPDATE jobs SET crew = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2;
> UPDATE 1
a& SELECT * FROM jobs j, LATERAL (SELECT max(name) FROM crews WHERE id = j.crew HAVING j.crew = 1) c FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> id int4 | crew int4 | max text
> 1 | 2 | north
UPDATE jobs SET crew = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2;
> UPDATE 1
a& SELECT * FROM jobs j, LATERAL (SELECT name || j.crew AS label FROM (SELECT * FROM crews WHERE id = j.crew LIMIT 1) s) c FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> id int4 | crew int4 | label text
> 1 | 2 | north2
UPDATE jobs SET crew = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2;
> UPDATE 1
a& SELECT * FROM jobs j LEFT JOIN LATERAL (SELECT name FROM (TABLE crews LIMIT 5) s WHERE id = j.crew) c ON true FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> id int4 | crew int4 | name text
> 1 | 2 | NULL
UPDATE jobs SET crew = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2;
> UPDATE 1
a& SELECT * FROM (SELECT * FROM jobs WHERE crew = 1 ORDER BY id) j FOR UPDATE;
b: COMMIT;
> COMMIT
a: wait;
> id int4 | crew int4
UPDATE jobs SET crew = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2;
> UPDATE 1
a& SELECT * FROM jobs j, LATERAL (SELECT name || j.crew AS label, generate_series(1, 1) FROM crews WHERE id = j.crew) c FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> id int4 | crew int4 | label text | generate_series int4
> 1 | 2 | north1 | 1
