CREATE TYPE severity AS ENUM ('low', 'high');
> CREATE TYPE
CREATE TYPE severity AS ENUM ();
> ERROR 42710
CREATE TABLE severity (a int);
> ERROR 42710
CREATE TABLE t (s severity DEFAULT 'low', many severity[]);
> CREATE TABLE
CREATE INDEX ON t (s);
> CREATE INDEX
ALTER TYPE severity ADD VALUE 'medium' BEFORE 'high';
> ALTER TYPE
ALTER TYPE severity ADD VALUE IF NOT EXISTS 'low';
> NOTICE 42710
> ALTER TYPE
ALTER TYPE severity ADD VALUE 'x' AFTER 'nothing';
> ERROR 22023
INSERT INTO t VALUES ('high', '{low}'), ('medium', NULL);
> INSERT 0 2
ALTER TYPE severity RENAME VALUE 'low' TO 'minor';
> ALTER TYPE
ALTER TYPE severity RENAME TO old_severity;
> ALTER TYPE
INSERT INTO t DEFAULT VALUES;
> INSERT 0 1
SELECT * FROM t ORDER BY s;
> s user | many user
> minor | NULL
> medium | NULL
> high | {minor}
CREATE TYPE severity AS ENUM ('high', 'medium', 'minor');
> CREATE TYPE
ALTER TABLE t ALTER s DROP DEFAULT, ALTER s TYPE severity USING s::text::severity;
> ALTER TABLE
DROP TYPE old_severity;
> ERROR 2BP01
DROP TYPE old_severity CASCADE;
> NOTICE 00000
> DROP TYPE
SELECT * FROM t ORDER BY s;
> s user
> high
> medium
> minor

CREATE DOMAIN positive AS int DEFAULT 1 CHECK (VALUE > 0);
> CREATE DOMAIN
CREATE TABLE d (a positive, b int);
> CREATE TABLE
INSERT INTO d (b) VALUES (0) RETURNING *;
> a int4 | b int4
> 1 | 0
> INSERT 0 1
INSERT INTO d VALUES (0);
> ERROR 23514
INSERT INTO d VALUES (NULL), (50);
> INSERT 0 2
ALTER DOMAIN positive SET NOT NULL;
> ERROR 23502
ALTER DOMAIN positive ADD CONSTRAINT small CHECK (VALUE < 10);
> ERROR 23514
ALTER DOMAIN positive ADD CONSTRAINT small CHECK (VALUE < 10) NOT VALID;
> ALTER DOMAIN
SELECT 20::positive;
> ERROR 23514
ALTER DOMAIN positive DROP CONSTRAINT positive_check;
> ALTER DOMAIN
INSERT INTO d VALUES (0);
> INSERT 0 1
DROP DOMAIN severity;
> ERROR 42809
DROP DOMAIN positive CASCADE;
> NOTICE 00000
> DROP DOMAIN

CREATE SEQUENCE down AS smallint INCREMENT -2 MINVALUE -3;
> CREATE SEQUENCE
SELECT currval('down');
> ERROR 55000
SELECT nextval('down'), nextval('down');
> nextval int8 | nextval int8
> -1 | -3
SELECT nextval('down');
> ERROR 2200H
ALTER SEQUENCE down CYCLE;
> ALTER SEQUENCE
SELECT nextval('down');
> nextval int8
> -1
CREATE SEQUENCE up OWNED BY d.b;
> CREATE SEQUENCE
SELECT last_value, is_called FROM up;
> last_value int8 | is_called bool
> 1 | f
SELECT setval('up', 10), nextval('up'), setval('up', 20, false), nextval('up');
> setval int8 | nextval int8 | setval int8 | nextval int8
> 10 | 11 | 20 | 20
SELECT setval('up', 0);
> ERROR 22003
BEGIN; SELECT nextval('up'); ROLLBACK;
> BEGIN
> nextval int8
> 21
> ROLLBACK
SELECT nextval('up');
> nextval int8
> 22
ALTER SEQUENCE up RESTART;
> ALTER SEQUENCE
SELECT nextval('up');
> nextval int8
> 1
CREATE SEQUENCE bad START 0;
> ERROR 22023
CREATE SEQUENCE bad AS text;
> ERROR 22023
SELECT nextval('d');
> ERROR 42809
DROP TABLE d;
> DROP TABLE
SELECT nextval('up');
> ERROR 42P01

-- RESTART, unlike setval, is rolled back: otherwise the rows that come back would be given their keys again.
CREATE TABLE counted (id serial PRIMARY KEY);
> CREATE TABLE
INSERT INTO counted VALUES (DEFAULT), (DEFAULT);
> INSERT 0 2
BEGIN; TRUNCATE counted RESTART IDENTITY; INSERT INTO counted DEFAULT VALUES RETURNING id; ROLLBACK;
> BEGIN
> TRUNCATE TABLE
> id int4
> 1
> INSERT 0 1
> ROLLBACK
BEGIN; SAVEPOINT s; ALTER SEQUENCE counted_id_seq RESTART 50; ROLLBACK TO s; COMMIT;
> BEGIN
> SAVEPOINT
> ALTER SEQUENCE
> ROLLBACK
> COMMIT
INSERT INTO counted DEFAULT VALUES RETURNING id;
> id int4
> 3
> INSERT 0 1
