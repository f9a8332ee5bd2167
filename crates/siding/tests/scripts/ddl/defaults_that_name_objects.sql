-- A default of `regtype` or one of its kin follows its object's renames, and keeps it from being dropped.
CREATE TYPE side AS ENUM ('up');
> CREATE TYPE
CREATE TABLE jobs ();
> CREATE TABLE
CREATE SCHEMA rail;
> CREATE SCHEMA
CREATE FUNCTION one() RETURNS int RETURN 1;
> CREATE FUNCTION
CREATE TABLE audit (t regtype DEFAULT 'side', p regproc DEFAULT 'one'::regproc, s regprocedure DEFAULT 'one()', n regnamespace DEFAULT 'rail', c regclass DEFAULT 'jobs', b regproc DEFAULT 'now');
> CREATE TABLE
CREATE FUNCTION named(t regtype DEFAULT 'side') RETURNS text RETURN t::text;
> CREATE FUNCTION
ALTER TYPE side RENAME TO direction;
> ALTER TYPE
ALTER TABLE jobs RENAME TO tasks;
> ALTER TABLE
ALTER SCHEMA rail RENAME TO track;
> ALTER SCHEMA
ALTER FUNCTION one RENAME TO unit;
> ALTER FUNCTION
CREATE TYPE side AS ENUM ('down');
> CREATE TYPE
INSERT INTO audit DEFAULT VALUES RETURNING *, named();
> t regtype | p regproc | s regprocedure | n regnamespace | c regclass | b regproc | named text
> direction | unit | unit() | track | tasks | now | direction
> INSERT 0 1
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'audit'::regclass ORDER BY adnum;
> pg_get_expr text
> 'direction'::regtype
> 'unit'::regproc
> 'unit()'::regprocedure
> 'track'::regnamespace
> 'tasks'::regclass
> 'now'::regproc
DROP TYPE direction;
> ERROR 2BP01
DROP TABLE tasks;
> ERROR 2BP01
DROP SCHEMA track;
> ERROR 2BP01
DROP FUNCTION unit;
> ERROR 2BP01
DROP FUNCTION unit CASCADE;
> NOTICE 00000
> DROP FUNCTION
INSERT INTO audit DEFAULT VALUES RETURNING p, s;
> p regproc | s regprocedure
> NULL | NULL
> INSERT 0 1
CREATE TABLE own (c regclass);
> CREATE TABLE
ALTER TABLE own ALTER c SET DEFAULT 'own';
> ALTER TABLE
DROP TABLE own;
> DROP TABLE
