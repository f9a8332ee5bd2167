-- A function in a CHECK may write the row that is being updated. Then the update must not overwrite it.
CREATE TABLE t (id int PRIMARY KEY, n int, m int);
> CREATE TABLE
INSERT INTO t VALUES (1, 1, 1);
> INSERT 0 1
CREATE FUNCTION counted(wanted int) RETURNS boolean LANGUAGE sql AS 'UPDATE t SET n = 2, m = m + 10 WHERE wanted = 5; SELECT true';
> CREATE FUNCTION
CREATE DOMAIN watched AS int CHECK (counted(VALUE));
> CREATE DOMAIN
UPDATE t SET n = (n + 4)::watched;
> ERROR 27000
ALTER TABLE t ADD CHECK (counted(n));
> ALTER TABLE
UPDATE t SET n = 5;
> ERROR 27000
UPDATE t SET n = 6;
> UPDATE 1
TABLE t;
> id int4 | n int4 | m int4
> 1 | 6 | 1
