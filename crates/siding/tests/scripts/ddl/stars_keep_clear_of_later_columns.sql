-- A view with a star, and its text, go on working when its table gains a column.
CREATE TABLE crews (spare int, id int PRIMARY KEY, name text);
> CREATE TABLE
INSERT INTO crews VALUES (0, 1, 'north');
> INSERT 0 1
CREATE TABLE shifts AS SELECT 1 AS id, 8 AS hours;
> SELECT 1
CREATE FUNCTION crew_of(wanted int) RETURNS crews LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT c FROM crews c WHERE id = wanted); END';
> CREATE FUNCTION
CREATE MATERIALIZED VIEW named AS SELECT id, l.* FROM crews, LATERAL (SELECT name) l;
> SELECT 1
CREATE MATERIALIZED VIEW worked AS SELECT c.*, sum(hours) FROM crews c JOIN shifts USING (id) GROUP BY c.id;
> SELECT 1
CREATE VIEW called AS SELECT (crew_of(id)).*, hours FROM shifts;
> CREATE VIEW
CREATE VIEW opened AS SELECT (crew).*, hours FROM (SELECT crew_of(id) AS crew, hours FROM shifts) s;
> CREATE VIEW
CREATE VIEW whole AS SELECT (c).*, 8 AS hours FROM crew_of(1) c;
> CREATE VIEW
CREATE VIEW picked AS SELECT (ARRAY[crew_of(1)])[1].*, 8 AS hours;
> CREATE VIEW
ALTER TABLE crews ADD late int DEFAULT 5;
> ALTER TABLE
REFRESH MATERIALIZED VIEW named;
> REFRESH MATERIALIZED VIEW
REFRESH MATERIALIZED VIEW worked;
> REFRESH MATERIALIZED VIEW
SELECT * FROM named, worked;
> id int4 | name text | spare int4 | id int4 | name text | sum int8
> 1 | north | 0 | 1 | north | 8
SELECT * FROM called, opened;
> spare int4 | id int4 | name text | hours int4 | spare int4 | id int4 | name text | hours int4
> 0 | 1 | north | 8 | 0 | 1 | north | 8
CREATE FUNCTION dumped(view regclass) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    result record;
BEGIN
    EXECUTE pg_get_viewdef(view) INTO result;
    RETURN result;
END $$;
> CREATE FUNCTION
SELECT dumped('named') AS named, dumped('worked') AS worked, dumped('called') AS called, dumped('opened') AS opened;
> named text | worked text | called text | opened text
> (1,north) | (0,1,north,8) | (0,1,north,8) | (0,1,north,8)
SELECT *, dumped('whole'), dumped('picked') FROM whole, picked;
> spare int4 | id int4 | name text | hours int4 | spare int4 | id int4 | name text | hours int4 | dumped text | dumped text
> 0 | 1 | north | 8 | 0 | 1 | north | 8 | (0,1,north,8) | (0,1,north,8)
