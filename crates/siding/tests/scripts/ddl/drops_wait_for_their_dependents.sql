-- A drop waits for a session that is dropping or changing a dependent object, and then looks again.
CREATE TYPE side AS ENUM ('up');
> CREATE TYPE
CREATE TABLE jobs (id int, side side);
> CREATE TABLE
INSERT INTO jobs VALUES (1, 'up');
> INSERT 0 1
CREATE FUNCTION one() RETURNS int RETURN 1;
> CREATE FUNCTION
CREATE VIEW ones AS SELECT one();
> CREATE VIEW
b: BEGIN;
> BEGIN
b: DROP VIEW ones;
> DROP VIEW
a& DROP FUNCTION one;
b: ROLLBACK;
> ROLLBACK
a: wait;
> ERROR 2BP01
b: BEGIN;
> BEGIN
b: DROP VIEW ones;
> DROP VIEW
a& DROP FUNCTION one;
b: COMMIT;
> COMMIT
a: wait;
> DROP FUNCTION
-- CASCADE spares what no longer depends on the object.
b: BEGIN;
> BEGIN
b: ALTER TABLE jobs ALTER side TYPE text;
> ALTER TABLE
a& DROP TYPE side CASCADE;
b: COMMIT;
> COMMIT
a: wait;
> DROP TYPE
TABLE jobs;
> id int4 | side text
> 1 | up
CREATE FUNCTION two() RETURNS int RETURN 2;
> CREATE FUNCTION
CREATE VIEW twos AS SELECT two();
> CREATE VIEW
b: BEGIN;
> BEGIN
b: CREATE OR REPLACE VIEW twos AS SELECT 2 AS two;
> CREATE VIEW
a& DROP FUNCTION two CASCADE;
b: COMMIT;
> COMMIT
a: wait;
> DROP FUNCTION
TABLE twos;
> two int4
> 2
