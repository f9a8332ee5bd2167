-- What holds whole rows of a table or a view follows its renames.
CREATE TABLE sites (id int, name text);
> CREATE TABLE
CREATE VIEW names AS SELECT name FROM sites;
> CREATE VIEW
CREATE TYPE stop AS (site sites, minutes int);
> CREATE TYPE
CREATE TABLE visits (site sites, route sites[], stop stop, label names, CHECK ((site).name <> ''));
> CREATE TABLE
CREATE INDEX ON visits (((site).name));
> CREATE INDEX
INSERT INTO sites VALUES (1, 'Ash');
> INSERT 0 1
INSERT INTO visits SELECT sites, ARRAY[sites], ROW(sites, 5)::stop, names FROM sites, names;
> INSERT 0 1
CREATE VIEW visited AS SELECT (site).name, site FROM visits;
> CREATE VIEW
CREATE FUNCTION first_site() RETURNS sites LANGUAGE sql AS 'SELECT * FROM sites';
> CREATE FUNCTION
ALTER TABLE sites RENAME name TO title;
> ALTER TABLE
SELECT (site).title, (route[1]).title, ((stop).site).title FROM visits;
> title text | title text | title text
> Ash | Ash | Ash
SELECT (site).name FROM visits;
> ERROR 42703
SELECT to_json(visits)::text FROM visits;
> to_json text
> {"site":{"id":1,"title":"Ash"},"route":[{"id":1,"title":"Ash"}],"stop":{"site":{"id":1,"title":"Ash"},"minutes":5},"label":{"name":"Ash"}}
SELECT name, to_json(site)::text FROM visited;
> name text | to_json text
> Ash | {"id":1,"title":"Ash"}
SELECT pg_get_indexdef(indexrelid) LIKE '%title%' AS follows FROM pg_index WHERE indrelid = 'visits'::regclass;
> follows bool
> t
SELECT pg_get_constraintdef(oid) LIKE '%title%' AS follows FROM pg_constraint WHERE conrelid = 'visits'::regclass;
> follows bool
> t
SELECT (first_site()).title;
> title text
> Ash
UPDATE visits SET site.title = 'Birch';
> UPDATE 1
UPDATE visits SET site.title = '';
> ERROR 23514
SELECT site::text FROM visits WHERE (site).title = 'Birch';
> site text
> (1,Birch)
ALTER VIEW names RENAME name TO heading;
> ALTER VIEW
SELECT (label).heading FROM visits;
> heading text
> Ash
ALTER TABLE sites RENAME TO places;
> ALTER TABLE
SELECT pg_typeof(site)::text, pg_typeof(route)::text FROM visits;
> pg_typeof text | pg_typeof text
> places | places[]
BEGIN;
> BEGIN
ALTER TABLE places RENAME id TO code;
> ALTER TABLE
SELECT (site).code FROM visits;
> code int4
> 1
ROLLBACK;
> ROLLBACK
SELECT (site).id FROM visits;
> id int4
> 1
