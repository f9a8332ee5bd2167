-- Grouping by a primary key allows its table's other columns, also if a join's alias hides the table.
CREATE TABLE jobs (id int PRIMARY KEY, title text);
> CREATE TABLE
CREATE TABLE visits (id int, hours int);
> CREATE TABLE
INSERT INTO jobs VALUES (1, 'tamp'), (2, 'weld');
> INSERT 0 2
INSERT INTO visits VALUES (1, 1), (1, 2), (3, 3);
> INSERT 0 3
SELECT title, sum(hours) FROM (jobs JOIN visits USING (id)) j GROUP BY id;
> title text | sum int8
> tamp | 3
SELECT b, count(c) FROM (jobs LEFT JOIN visits ON jobs.id = visits.id) j (a, b, c) GROUP BY a ORDER BY a;
> b text | count int8
> tamp | 2
> weld | 0
SELECT hours FROM (jobs JOIN visits USING (id)) j GROUP BY id;
> ERROR 42803
SELECT title FROM (jobs FULL JOIN visits USING (id)) j GROUP BY id;
> ERROR 42803
CREATE VIEW totals AS SELECT title, sum(hours) FROM (jobs JOIN visits USING (id)) j GROUP BY id;
> CREATE VIEW
ALTER TABLE jobs DROP CONSTRAINT jobs_pkey;
> ERROR 2BP01
ALTER TABLE jobs RENAME id TO number;
> ALTER TABLE
TABLE totals;
> title text | sum int8
> tamp | 3
