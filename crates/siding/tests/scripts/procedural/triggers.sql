CREATE TABLE t (id int PRIMARY KEY, name text, version int DEFAULT 0);
> CREATE TABLE
CREATE TABLE audit (id serial, operation text, was jsonb, became jsonb);
> CREATE TABLE
CREATE FUNCTION stamp() RETURNS trigger AS $$
BEGIN
    IF NEW.name = 'skip' THEN RETURN NULL; END IF;
    IF NEW.name = 'bad' THEN RAISE EXCEPTION 'no % in %', NEW.name, TG_TABLE_NAME; END IF;
    NEW.version := coalesce(OLD.version, 0) + TG_ARGV[0]::int;
    RETURN NEW;
END $$ LANGUAGE plpgsql;
> CREATE FUNCTION
CREATE FUNCTION record() RETURNS trigger AS $$
BEGIN
    INSERT INTO audit (operation, was, became) VALUES (TG_WHEN || ' ' || TG_OP || ' ' || TG_LEVEL, to_jsonb(OLD), to_jsonb(NEW));
    RETURN NULL;
END $$ LANGUAGE plpgsql;
> CREATE FUNCTION
CREATE TRIGGER stamp BEFORE INSERT OR UPDATE OF name ON t FOR EACH ROW EXECUTE FUNCTION stamp(10);
> CREATE TRIGGER
CREATE TRIGGER changed AFTER UPDATE ON t FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION record();
> CREATE TRIGGER
CREATE TRIGGER gone AFTER DELETE OR TRUNCATE ON t EXECUTE PROCEDURE record();
> CREATE TRIGGER
INSERT INTO t (id, name) VALUES (1, 'one'), (2, 'skip') RETURNING *;
> id int4 | name text | version int4
> 1 | one | 10
> INSERT 0 1
UPDATE t SET name = 'uno' RETURNING *;
> id int4 | name text | version int4
> 1 | uno | 20
> UPDATE 1
UPDATE t SET id = id;
> UPDATE 1
UPDATE t SET name = 'bad';
> ERROR P0001 no bad in t
COPY t (id, name) FROM STDIN;
< 3	three
> COPY 1
ALTER TABLE t DISABLE TRIGGER stamp;
> ALTER TABLE
INSERT INTO t (id, name) VALUES (4, 'bad');
> INSERT 0 1
TABLE t ORDER BY id;
> id int4 | name text | version int4
> 1 | uno | 20
> 3 | three | 10
> 4 | bad | 0
DELETE FROM t WHERE false;
> DELETE 0
TRUNCATE t;
> TRUNCATE TABLE
TABLE audit ORDER BY id;
> id int4 | operation text | was jsonb | became jsonb
> 1 | AFTER UPDATE ROW | {"id": 1, "name": "one", "version": 10} | {"id": 1, "name": "uno", "version": 20}
> 2 | AFTER DELETE STATEMENT | NULL | NULL
> 3 | AFTER TRUNCATE STATEMENT | NULL | NULL

CREATE TRIGGER gone AFTER DELETE ON t EXECUTE FUNCTION record();
> ERROR 42710
CREATE TRIGGER bad AFTER INSERT ON t FOR EACH ROW WHEN (OLD.id > 0) EXECUTE FUNCTION record();
> ERROR 42P17
CREATE TRIGGER bad INSTEAD OF INSERT ON t FOR EACH ROW EXECUTE FUNCTION record();
> ERROR 42809
SELECT record();
> ERROR 0A000
DROP FUNCTION record;
> ERROR 2BP01
ALTER TABLE t DROP name;
> ERROR 2BP01
DROP TRIGGER stamp ON t;
> DROP TRIGGER
DROP TRIGGER IF EXISTS stamp ON t;
> NOTICE 00000
> DROP TRIGGER

CREATE VIEW names AS SELECT upper(name) AS name FROM t;
> CREATE VIEW
CREATE FUNCTION through() RETURNS trigger AS $$ BEGIN INSERT INTO t VALUES (7, lower(NEW.name)); RETURN NEW; END $$ LANGUAGE plpgsql;
> CREATE FUNCTION
CREATE TRIGGER through INSTEAD OF INSERT ON names FOR EACH ROW EXECUTE FUNCTION through();
> CREATE TRIGGER
INSERT INTO names VALUES ('SEVEN') RETURNING *;
> name text
> SEVEN
> INSERT 0 1
TABLE t;
> id int4 | name text | version int4
> 7 | seven | 0
