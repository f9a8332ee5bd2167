-- A table that is named only under a condition that is never true is not in use.
CREATE TABLE t (id int);
> CREATE TABLE
CREATE FUNCTION emptied() RETURNS int LANGUAGE plpgsql AS $$ BEGIN TRUNCATE t; RETURN 1; END $$;
> CREATE FUNCTION
SELECT emptied() UNION ALL SELECT id FROM t WHERE false;
> emptied int4
> 1
SELECT emptied(), (SELECT id FROM t WHERE NULL);
> emptied int4 | id int4
> 1 | NULL
SELECT emptied() WHERE NOT EXISTS (SELECT FROM t WHERE false);
> emptied int4
> 1
SELECT emptied() UNION ALL SELECT id FROM t WHERE false UNION ALL SELECT id FROM t;
> ERROR 55006
