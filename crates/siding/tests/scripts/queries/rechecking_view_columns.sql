-- A row that changed while its lock was awaited is checked again, with a view's columns computed only where they are used.
CREATE TABLE jobs (id int PRIMARY KEY, crew int, note text);
> CREATE TABLE
INSERT INTO jobs VALUES (1, 1, '1'), (2, 1, 'fine');
> INSERT 0 2
CREATE TABLE crews (id int PRIMARY KEY, name text);
> CREATE TABLE
INSERT INTO crews VALUES (1, NULL), (2, 'north');
> INSERT 0 2
CREATE VIEW named AS SELECT id, coalesce(name, 'none') AS shown FROM crews;
> CREATE VIEW
CREATE VIEW numbered AS SELECT id, crew, note::int AS number FROM jobs;
> CREATE VIEW
-- The job has lost its partner, so `shown` is NULL, and not 'none'.
a: BEGIN;
> BEGIN
a: UPDATE jobs SET crew = 2 WHERE id = 1;
> UPDATE 1
b& SELECT j.id, crew, shown FROM jobs j LEFT JOIN named n ON n.id = j.crew WHERE shown = 'none' FOR UPDATE OF j;
a: COMMIT;
> COMMIT
b: wait;
> id int4 | crew int4 | shown text
> 2 | 1 | none
-- Nothing reads the second job's number.
a: BEGIN;
> BEGIN
a: UPDATE jobs SET crew = 3 WHERE id = 2;
> UPDATE 1
b& SELECT id, crew, CASE WHEN id = 1 THEN number END FROM numbered ORDER BY id FOR UPDATE;
a: COMMIT;
> COMMIT
b: wait;
> id int4 | crew int4 | case int4
> 1 | 2 | 1
> 2 | 3 | NULL
a: BEGIN;
> BEGIN
a: UPDATE crews SET name = 'south' WHERE id = 2;
> UPDATE 1
b& UPDATE crews c SET name = CASE WHEN n.id = 1 THEN number::text END FROM numbered n WHERE n.id = c.id AND c.id = 2 RETURNING c.*;
a: COMMIT;
> COMMIT
b: wait;
> id int4 | name text
> 2 | NULL
> UPDATE 1
