-- A row that changed while its lock was awaited keeps its partner only if the left join still matches.
CREATE TABLE crews (id int PRIMARY KEY, name text);
> CREATE TABLE
INSERT INTO crews VALUES (1, 'north'), (2, 'south');
> INSERT 0 2
CREATE TABLE jobs (id int PRIMARY KEY, crew int, note text);
> CREATE TABLE
INSERT INTO jobs VALUES (1, 1, ''), (2, 1, ''), (3, NULL, '');
> INSERT 0 3
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = CASE id WHEN 1 THEN 2 ELSE crew END, note = 'x';
> UPDATE 3
a& SELECT * FROM jobs j LEFT JOIN (SELECT *, 7 AS mark FROM crews) c ON c.id = j.crew ORDER BY j.id FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> id int4 | crew int4 | note text | id int4 | name text | mark int4
> 1 | 2 | x | NULL | NULL | NULL
> 2 | 1 | x | 1 | north | 7
> 3 | NULL | x | NULL | NULL | NULL
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = CASE id WHEN 1 THEN 1 ELSE crew END, note = 'y';
> UPDATE 3
a& SELECT * FROM jobs j LEFT JOIN LATERAL (SELECT name, 7 AS mark FROM crews c WHERE c.id = j.crew) c ON true ORDER BY j.id FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> id int4 | crew int4 | note text | name text | mark int4
> 1 | 1 | y | NULL | NULL
> 2 | 1 | y | north | 7
> 3 | NULL | y | NULL | NULL
b: BEGIN;
> BEGIN
b: UPDATE jobs SET crew = 2 WHERE id = 1;
> UPDATE 1
a& SELECT j.id FROM crews c RIGHT JOIN jobs j ON c.id = j.crew WHERE c.name IS NOT DISTINCT FROM 'north' ORDER BY j.id FOR UPDATE OF j;
b: COMMIT;
> COMMIT
a: wait;
> id int4
> 2
