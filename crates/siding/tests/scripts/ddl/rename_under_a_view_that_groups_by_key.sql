-- A view that groups by a primary key, and reads the table's other columns, outlives their renaming.
CREATE TABLE crews (crew int PRIMARY KEY, name text, depot text);
> CREATE TABLE
CREATE TABLE shifts (crew int, hours int);
> CREATE TABLE
INSERT INTO crews VALUES (1, 'north', 'a'), (2, 'north', 'a');
> INSERT 0 2
INSERT INTO shifts VALUES (1, 8), (1, 4), (2, 6);
> INSERT 0 3
CREATE VIEW worked AS SELECT name, sum(hours) FROM crews c JOIN shifts USING (crew) GROUP BY c.crew;
> CREATE VIEW
CREATE VIEW numbered AS SELECT crew, depot, count(hours) FROM crews LEFT JOIN shifts USING (crew) GROUP BY 1;
> CREATE VIEW
CREATE VIEW nested AS SELECT count(*) FROM (SELECT c.crew AS id, name FROM crews c GROUP BY id) a, (SELECT name, max(crew) FROM crews GROUP BY name) b;
> CREATE VIEW
ALTER TABLE crews RENAME name TO title;
> ALTER TABLE
ALTER TABLE crews RENAME depot TO base;
> ALTER TABLE
ALTER TABLE crews RENAME crew TO number;
> ALTER TABLE
TABLE worked ORDER BY 2;
> name text | sum int8
> north | 6
> north | 12
TABLE numbered ORDER BY 1;
> crew int4 | depot text | count int8
> 1 | a | 2
> 2 | a | 1
TABLE nested;
> count int8
> 2
