-- What another session's temporary table or view uses cannot be dropped without CASCADE.
CREATE TYPE side AS ENUM ('up');
> CREATE TYPE
CREATE TABLE jobs AS SELECT 1 AS id, 2 AS crew, 3 AS spare;
> SELECT 1
b: CREATE TEMPORARY TABLE scratch (side side);
> CREATE TABLE
b: CREATE TEMPORARY VIEW busy AS SELECT crew FROM jobs;
> CREATE VIEW
c: CREATE TEMPORARY TABLE scratch (n int);
> CREATE TABLE
CREATE TEMPORARY TABLE scratch (n int);
> CREATE TABLE
DROP TYPE side;
> ERROR 2BP01
DROP TABLE jobs;
> ERROR 2BP01
ALTER TABLE jobs DROP crew;
> ERROR 2BP01
ALTER TABLE jobs ALTER crew TYPE text;
> ERROR 0A000
ALTER TABLE jobs DROP spare, ALTER id TYPE text;
> ALTER TABLE
b: TABLE busy;
> crew int4
> 2
b: DISCARD TEMP;
> DISCARD TEMP
DROP TYPE side;
> DROP TYPE
DROP TABLE jobs;
> DROP TABLE
TABLE scratch;
> n int4
