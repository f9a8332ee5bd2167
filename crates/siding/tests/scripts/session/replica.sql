-- Loaders turn triggers and foreign keys off.
CREATE TABLE parent (id int PRIMARY KEY);
> CREATE TABLE
CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE, seen text DEFAULT '');
> CREATE TABLE
CREATE FUNCTION sign() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.seen = NEW.seen || TG_NAME; RETURN NEW; END $$;
> CREATE FUNCTION
CREATE TRIGGER o BEFORE INSERT ON child FOR EACH ROW EXECUTE FUNCTION sign();
> CREATE TRIGGER
CREATE TRIGGER a BEFORE INSERT ON child FOR EACH ROW EXECUTE FUNCTION sign();
> CREATE TRIGGER
CREATE TRIGGER r BEFORE INSERT ON child FOR EACH ROW EXECUTE FUNCTION sign();
> CREATE TRIGGER
ALTER TABLE child ENABLE ALWAYS TRIGGER a, ENABLE REPLICA TRIGGER r;
> ALTER TABLE
SELECT tgname, tgenabled FROM pg_trigger WHERE NOT tgisinternal ORDER BY 1;
> tgname name | tgenabled char
> a | A
> o | O
> r | R
INSERT INTO parent VALUES (1);
> INSERT 0 1
INSERT INTO child VALUES (1);
> INSERT 0 1
BEGIN;
> BEGIN
SET LOCAL session_replication_role = replica;
> SET
INSERT INTO child VALUES (2);
> INSERT 0 1
DELETE FROM parent;
> DELETE 1
COMMIT;
> COMMIT
INSERT INTO child VALUES (3);
> ERROR 23503
ALTER TABLE child DISABLE TRIGGER ALL;
> ALTER TABLE
INSERT INTO child VALUES (4);
> INSERT 0 1
ALTER TABLE child ENABLE TRIGGER ALL;
> ALTER TABLE
INSERT INTO child VALUES (5);
> ERROR 23503
SELECT * FROM child ORDER BY id;
> id int4 | seen text
> 1 | ao
> 2 | ar
> 4 | 

-- A database's defaults are for the sessions that start later.
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET timezone = ''Asia/Tokyo''', current_database()); END $$;
> DO
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET app.site = north', current_database()); END $$;
> DO
DO $$ BEGIN EXECUTE format('ALTER ROLE CURRENT_USER IN DATABASE %I SET app.site = south', current_database()); END $$;
> DO
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET timezone = nowhere', current_database()); END $$;
> ERROR 22023
SHOW timezone;
> TimeZone text
> UTC
> SHOW
b: SELECT current_setting('timezone') AS zone, current_setting('app.site') AS site;
> zone text | site text
> Asia/Tokyo | south
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I RESET ALL', current_database()); END $$;
> DO
c: SHOW timezone;
> TimeZone text
> UTC
> SHOW
