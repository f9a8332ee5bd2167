-- RETURN QUERY does not round a value to a column's scale.
CREATE TABLE t (a varchar(5), n numeric(5, 2));
> CREATE TABLE
INSERT INTO t VALUES ('a', 1);
> INSERT 0 1
CREATE FUNCTION rounded() RETURNS SETOF t LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT a, 1.239 FROM t; END $$;
> CREATE FUNCTION
SELECT * FROM rounded();
> ERROR 42804
CREATE FUNCTION same() RETURNS SETOF t LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT * FROM t; END $$;
> CREATE FUNCTION
SELECT * FROM same();
> a varchar | n numeric
> a | 1.00
