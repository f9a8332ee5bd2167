-- A UNION ALL is run again for a locked row that has changed.
CREATE TABLE crews AS SELECT * FROM (VALUES (1, 'north'), (2, 'south')) v (id, name);
> SELECT 2
CREATE TABLE guests AS SELECT * FROM (VALUES (3, 'east'), (3, 'west')) v (id, name);
> SELECT 2
CREATE VIEW everyone AS TABLE crews UNION ALL TABLE guests;
> CREATE VIEW
CREATE TABLE jobs AS SELECT 1 AS id, 1 AS crew, 'north' AS note;
> SELECT 1
UPDATE jobs SET crew = 1 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2 WHERE id = 1;
> UPDATE 1
a& SELECT j.crew, c.* FROM jobs j LEFT JOIN LATERAL (SELECT * FROM crews WHERE id = j.crew UNION ALL SELECT * FROM guests WHERE id = j.crew) c ON true FOR UPDATE OF j;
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
a& SELECT j.crew, c.* FROM jobs j LEFT JOIN LATERAL (SELECT * FROM crews WHERE id = j.crew UNION ALL SELECT * FROM guests WHERE id = j.crew) c ON true FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> crew int4 | id int4 | name text
> 9 | NULL | NULL
UPDATE jobs SET crew = 9 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2 WHERE id = 1;
> UPDATE 1
a& SELECT j.crew, c.* FROM jobs j LEFT JOIN LATERAL (SELECT * FROM crews WHERE id = j.crew UNION ALL SELECT * FROM guests WHERE id = j.crew) c ON true FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> crew int4 | id int4 | name text
> 2 | 2 | south
-- The first row that passes the later conditions is taken.
UPDATE jobs SET crew = 1 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 3 WHERE id = 1;
> UPDATE 1
a& SELECT j.crew, c.* FROM jobs j LEFT JOIN LATERAL (SELECT * FROM crews WHERE id = j.crew UNION ALL SELECT * FROM guests WHERE id = j.crew) c ON true WHERE c.name IS DISTINCT FROM 'east' FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> crew int4 | id int4 | name text
> 3 | 3 | west
UPDATE jobs SET crew = 1 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET note = 'south' WHERE id = 1;
> UPDATE 1
a& SELECT c.* FROM jobs j, LATERAL (SELECT * FROM crews WHERE name = j.note UNION ALL TABLE guests) c WHERE c.id < 3 ORDER BY j.id FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> id int4 | name text
> 2 | south
UPDATE jobs SET crew = 1 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2 WHERE id = 1;
> UPDATE 1
a& WITH k AS (TABLE crews) SELECT j.crew, c.* FROM jobs j LEFT JOIN LATERAL (SELECT * FROM k WHERE id = j.crew UNION ALL SELECT * FROM guests WHERE id = j.crew) c ON true FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> crew int4 | id int4 | name text
> 2 | 2 | south
-- The condition may be outside the union.
UPDATE jobs SET crew = 1 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2 WHERE id = 1;
> UPDATE 1
a& SELECT j.crew, c.* FROM jobs j LEFT JOIN LATERAL (SELECT * FROM everyone WHERE id = j.crew) c ON true FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> crew int4 | id int4 | name text
> 2 | 2 | south
UPDATE jobs SET crew = 9 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2 WHERE id = 1;
> UPDATE 1
a& SELECT j.crew, c.* FROM jobs j LEFT JOIN everyone c ON c.id = j.crew FOR UPDATE OF j;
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
a& SELECT * FROM everyone c, (SELECT crew + 0 AS crew FROM jobs) j WHERE c.id = j.crew FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> id int4 | name text | crew int4
> 2 | south | 2
UPDATE jobs SET crew = 1 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2 WHERE id = 1;
> UPDATE 1
a& UPDATE jobs j SET note = c.name || '!' FROM everyone c WHERE c.id = j.crew RETURNING j.*;
b: COMMIT;
> COMMIT
a: wait;
> id int4 | crew int4 | note text
> 1 | 2 | south!
> UPDATE 1
-- A union with a cast keeps its row.
UPDATE jobs SET crew = 1 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2 WHERE id = 1;
> UPDATE 1
a& SELECT j.crew, c.* FROM jobs j LEFT JOIN LATERAL (SELECT * FROM crews WHERE id = j.crew UNION ALL SELECT id::int8, name FROM guests WHERE id = j.crew) c ON true FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> crew int4 | id int8 | name text
> 2 | 1 | north
-- A side that had no row gets no computed columns.
UPDATE jobs SET crew = 1 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2 WHERE id = 1;
> UPDATE 1
a& SELECT j.crew, c.* FROM jobs j LEFT JOIN LATERAL (SELECT 7 AS seven FROM generate_series(8, j.crew)) c ON true FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> crew int4 | seven int4
> 2 | NULL
UPDATE jobs SET crew = 9 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET note = '' WHERE id = 1;
> UPDATE 1
a& SELECT j.crew, c.* FROM jobs j LEFT JOIN LATERAL (SELECT 7 AS seven FROM (SELECT * FROM crews WHERE id = j.crew UNION ALL SELECT * FROM guests WHERE id = j.crew) u) c ON true FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> crew int4 | seven int4
> 9 | NULL
UPDATE jobs SET crew = 9 WHERE id = 1;
> UPDATE 1
b: BEGIN;
> BEGIN
b: UPDATE jobs SET note = '' WHERE id = 1;
> UPDATE 1
a& SELECT j.crew, c.* FROM jobs j LEFT JOIN LATERAL (SELECT 7 AS seven FROM (SELECT WHERE j.crew < 4 LIMIT 1) s) c ON true FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> crew int4 | seven int4
> 9 | NULL
