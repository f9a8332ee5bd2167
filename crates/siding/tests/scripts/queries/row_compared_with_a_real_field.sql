-- A field is not rounded to `real` so as to be compared.
CREATE TYPE reading AS (mm real);
> CREATE TYPE
CREATE TABLE t AS SELECT ROW(16777216)::reading AS r, 16777217 AS n;
> SELECT 1
SELECT r = ROW(16777217) FROM t;
> ERROR 42804
SELECT ROW(n) = r FROM t;
> ERROR 42804
SELECT r = ROW(16777216::real) AS equal FROM t;
> equal bool
> t
