-- A domain's check and default know an enum as it is now.
CREATE TYPE state AS ENUM ('a', 'b');
> CREATE TYPE
CREATE DOMAIN label AS text CHECK (VALUE IS NULL OR VALUE::state IS NOT NULL);
> CREATE DOMAIN
CREATE DOMAIN initial AS state DEFAULT 'a' CHECK (VALUE::text <> 'a');
> CREATE DOMAIN
CREATE DOMAIN states AS state[] DEFAULT '{a,b}';
> CREATE DOMAIN
CREATE TABLE t (x label, y initial, z states);
> CREATE TABLE
ALTER TYPE state ADD VALUE 'c';
> ALTER TYPE
ALTER TYPE state RENAME VALUE 'a' TO 'first';
> ALTER TYPE
INSERT INTO t (x) VALUES ('c') RETURNING *;
> x text | y user | z user
> c | first | {first,b}
> INSERT 0 1
INSERT INTO t (x) VALUES ('a') RETURNING *;
> ERROR 22P02
SELECT * FROM t;
> x text | y user | z user
> c | first | {first,b}
