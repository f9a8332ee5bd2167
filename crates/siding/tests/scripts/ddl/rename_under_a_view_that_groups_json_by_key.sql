-- A view that groups by a primary key outlives renames and drops, even if it reads a column that cannot be grouped.
CREATE TABLE crews (spare int, crew int PRIMARY KEY, other int, notes json, name text);
> CREATE TABLE
INSERT INTO crews VALUES (0, 1, 0, '{}', 'north');
> INSERT 0 1
CREATE TABLE shifts AS SELECT 1 AS crew, 8 AS hours;
> SELECT 1
CREATE VIEW worked AS SELECT notes, name, sum(hours) FROM crews NATURAL JOIN shifts GROUP BY crews.crew;
> CREATE VIEW
CREATE MATERIALIZED VIEW kept AS SELECT notes, name, sum(hours) FROM crews c JOIN shifts USING (crew) GROUP BY c.crew;
> SELECT 1
ALTER TABLE crews RENAME name TO title;
> ALTER TABLE
TABLE worked;
> notes json | name text | sum int8
> {} | north | 8
ALTER TABLE crews RENAME other TO hours;
> ALTER TABLE
ALTER TABLE crews RENAME notes TO name;
> ALTER TABLE
ALTER TABLE crews RENAME crew TO notes;
> ALTER TABLE
TABLE worked;
> notes json | name text | sum int8
> {} | north | 8
ALTER VIEW worked RENAME TO done;
> ALTER VIEW
ALTER VIEW done RENAME sum TO total;
> ALTER VIEW
ALTER MATERIALIZED VIEW kept RENAME TO stored;
> ALTER MATERIALIZED VIEW
REFRESH MATERIALIZED VIEW stored;
> REFRESH MATERIALIZED VIEW
ALTER TABLE crews DROP spare, ADD late int;
> ALTER TABLE
REFRESH MATERIALIZED VIEW stored;
> REFRESH MATERIALIZED VIEW
SELECT * FROM done, stored;
> notes json | name text | total int8 | notes json | name text | sum int8
> {} | north | 8 | {} | north | 8
DO $$ BEGIN EXECUTE 'CREATE VIEW restored AS ' || pg_get_viewdef('done'); END $$;
> DO
TABLE restored;
> notes json | name text | total int8
> {} | north | 8
