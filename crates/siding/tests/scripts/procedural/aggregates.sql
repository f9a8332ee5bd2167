CREATE TABLE t (g int, n numeric, b bool);
> CREATE TABLE
INSERT INTO t VALUES (1, 1, false), (1, NULL, NULL), (1, 2.5, true), (2, NULL, NULL);
> INSERT 0 4
CREATE INDEX ON t (b);
> CREATE INDEX
CREATE AGGREGATE total(numeric) (sfunc = numeric_add, stype = numeric);
> CREATE AGGREGATE
CREATE FUNCTION note(text, numeric) RETURNS text LANGUAGE sql AS $$SELECT concat($1, '/', $2)$$;
> CREATE FUNCTION
CREATE AGGREGATE notes(numeric) (sfunc = note, stype = text, initcond = 'x', finalfunc = reverse);
> CREATE AGGREGATE
SELECT g, total(n), notes(n ORDER BY n DESC) FROM t GROUP BY g ORDER BY g;
> g int4 | total numeric | notes text
> 1 | 3.5 | 1/5.2//x
> 2 | NULL | /x
SELECT total(n), notes(n) FROM t WHERE false;
> total numeric | notes text
> NULL | x
SELECT total(n) OVER (ORDER BY n ROWS 1 PRECEDING) FROM t ORDER BY 1;
> total numeric
> 1
> 2.5
> 3.5
> NULL
-- A name of PostgreSQL's own may mean something else.
CREATE FUNCTION least_of(bool, bool) RETURNS bool STRICT LANGUAGE sql AS 'SELECT $1 AND $2';
> CREATE FUNCTION
CREATE AGGREGATE max(bool) (sfunc = least_of, stype = bool);
> CREATE AGGREGATE
SELECT max(b) FROM t;
> max bool
> f
ALTER FUNCTION note RENAME TO noted;
> ALTER FUNCTION
SELECT notes(1);
> notes text
> 1/x
DROP FUNCTION noted;
> ERROR 2BP01
DROP FUNCTION total(numeric);
> ERROR 42809
CREATE AGGREGATE wrong(int) (sfunc = noted, stype = date);
> ERROR 42883
CREATE VIEW v AS SELECT total(n) FROM t;
> CREATE VIEW
DROP AGGREGATE total(numeric);
> ERROR 2BP01
DROP AGGREGATE notes(numeric);
> DROP AGGREGATE
DROP FUNCTION noted;
> DROP FUNCTION
