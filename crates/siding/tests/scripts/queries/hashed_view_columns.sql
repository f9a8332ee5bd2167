-- A hash table whose key is a subquery's column that reads an outer row is built anew for each outer row.
CREATE TABLE shifts (id int PRIMARY KEY);
> CREATE TABLE
INSERT INTO shifts VALUES (1), (2), (3);
> INSERT 0 3
CREATE TABLE jobs (id int PRIMARY KEY, day int);
> CREATE TABLE
INSERT INTO jobs SELECT i, i FROM generate_series(1, 60) i;
> INSERT 0 60
SELECT id, (SELECT count(*) FROM jobs j JOIN (SELECT k.day + 10 * s.id AS later FROM jobs k) l ON l.later = j.day) FROM shifts s ORDER BY 1;
> id int4 | count int8
> 1 | 50
> 2 | 40
> 3 | 30
SELECT id, n FROM shifts s, LATERAL (
    SELECT count(*) AS n FROM jobs j WHERE EXISTS (SELECT FROM (SELECT k.day + 10 * s.id AS later FROM jobs k) l WHERE l.later = j.day)
) c ORDER BY 1;
> id int4 | n int8
> 1 | 50
> 2 | 40
> 3 | 30
SELECT id, (SELECT count(later) FROM jobs j LEFT JOIN (SELECT k.day + 10 * s.id AS later FROM jobs k) l ON l.later = j.day) FROM shifts s ORDER BY 1;
> id int4 | count int8
> 1 | 50
> 2 | 40
> 3 | 30
