-- An expression is a query, so OFFSET and GROUP BY can change how many rows it gives.
CREATE FUNCTION skipped() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1 OFFSET 1; END';
> CREATE FUNCTION
SELECT skipped();
> skipped int4
> NULL
CREATE FUNCTION twice() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1 GROUP BY GROUPING SETS ((), ()); END';
> CREATE FUNCTION
SELECT twice();
> ERROR 21000
