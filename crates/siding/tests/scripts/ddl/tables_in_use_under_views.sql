-- A running query uses the tables under its views, and not those of a branch that a constant rules out.
CREATE TABLE t AS SELECT 1 AS id;
> SELECT 1
CREATE TABLE log AS SELECT 1 AS id;
> SELECT 1
CREATE VIEW v AS SELECT * FROM t;
> CREATE VIEW
CREATE VIEW w AS SELECT * FROM v;
> CREATE VIEW
CREATE FUNCTION empty() RETURNS int LANGUAGE plpgsql AS $$ BEGIN TRUNCATE t; RETURN 1; END $$;
> CREATE FUNCTION
SELECT empty() FROM w;
> ERROR 55006
UPDATE w SET id = empty();
> ERROR 55006
INSERT INTO w VALUES (empty());
> ERROR 55006
INSERT INTO log SELECT empty() FROM w;
> ERROR 55006
BEGIN;
> BEGIN
DECLARE c CURSOR FOR SELECT * FROM w;
> DECLARE CURSOR
TRUNCATE t;
> ERROR 55006
ROLLBACK;
> ROLLBACK
SELECT empty() WHERE true OR EXISTS (SELECT FROM t);
> empty int4
> 1
SELECT empty() WHERE NOT (1 = 2 AND EXISTS (SELECT FROM w));
> empty int4
> 1
SELECT empty(), CASE WHEN false THEN (SELECT id FROM t) WHEN true THEN 2 ELSE (SELECT id FROM t) END;
> empty int4 | id int4
> 1 | 2
SELECT empty(), coalesce(3, (SELECT id FROM t));
> empty int4 | coalesce int4
> 1 | 3
UPDATE log SET id = empty() WHERE true OR id IN (SELECT id FROM t);
> UPDATE 1
SELECT empty() WHERE NULL OR NOT EXISTS (SELECT FROM t);
> ERROR 55006
SELECT empty(), coalesce(NULL, (SELECT id FROM t));
> ERROR 55006
