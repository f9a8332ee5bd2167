-- A default depends on the row type, array type or index that it names. So does a parameter's, which puts a dump in order.
CREATE TYPE side AS ENUM ('up');
> CREATE TYPE
CREATE TABLE jobs (id int PRIMARY KEY, crew int);
> CREATE TABLE
CREATE INDEX by_crew ON jobs (crew);
> CREATE INDEX
CREATE TABLE crews ();
> CREATE TABLE
CREATE VIEW busy AS SELECT 1 AS id;
> CREATE VIEW
CREATE TABLE audit (v regtype DEFAULT 'busy', c regtype DEFAULT 'crews[]', s regtype DEFAULT 'side[]', i regclass DEFAULT 'by_crew', k regclass DEFAULT 'jobs_pkey');
> CREATE TABLE
DROP VIEW busy;
> ERROR 2BP01
DROP TABLE crews;
> ERROR 2BP01
DROP TYPE side;
> ERROR 2BP01
DROP INDEX by_crew;
> ERROR 2BP01
ALTER TABLE jobs DROP CONSTRAINT jobs_pkey;
> ERROR 2BP01
DROP TABLE jobs CASCADE;
> NOTICE 00000
> DROP TABLE
INSERT INTO audit DEFAULT VALUES RETURNING *;
> v regtype | c regtype | s regtype | i regclass | k regclass
> busy | crews[] | side[] | NULL | NULL
> INSERT 0 1
CREATE FUNCTION named(t regtype DEFAULT 'busy') RETURNS text LANGUAGE sql AS 'SELECT t::text';
> CREATE FUNCTION
SELECT refobjid::regtype FROM pg_depend WHERE objid = 'named'::regproc AND refclassid = 'pg_type'::regclass;
> refobjid regtype
> busy
