-- A domain is checked once all of a statement's assignments to its parts are made.
CREATE TYPE pair AS (low int, high int);
> CREATE TYPE
CREATE DOMAIN span AS pair CHECK ((VALUE).low < (VALUE).high);
> CREATE DOMAIN
CREATE DOMAIN two AS int[] CHECK (cardinality(VALUE) = 2);
> CREATE DOMAIN
CREATE TABLE t (s span, a two);
> CREATE TABLE
INSERT INTO t (s.low, s.high, a[1], a[2]) VALUES (1, 2, 1, 2) RETURNING *;
> s user | a _int4
> (1,2) | {1,2}
> INSERT 0 1
UPDATE t SET s.low = 5, s.high = 6 RETURNING s;
> s user
> (5,6)
> UPDATE 1
UPDATE t SET s.low = 8, s.high = 7;
> ERROR 23514
UPDATE t SET a[1] = 0, a[3] = 0;
> ERROR 23514
