-- A role reads; with pg_write_all_data it writes and changes the schema; only a superuser administers.
CREATE TABLE t (id serial);
> CREATE TABLE
CREATE USER reader PASSWORD 'secret';
> NOTICE 00000
> CREATE ROLE
CREATE USER application PASSWORD 'secret';
> NOTICE 00000
> CREATE ROLE
CREATE USER reader;
> ERROR 42710
GRANT pg_write_all_data TO application;
> GRANT ROLE
SET ROLE reader;
> SET
SELECT current_user, session_user, count(*) FROM t;
> current_user name | session_user name | count int8
> reader | siding | 0
INSERT INTO t DEFAULT VALUES;
> ERROR 42501
SELECT nextval('t_id_seq');
> ERROR 42501
DO $$ BEGIN DROP TABLE t; END $$;
> ERROR 42501
COPY t FROM STDIN;
> ERROR 42501
ALTER ROLE reader PASSWORD 'other';
> ALTER ROLE
ALTER ROLE reader SUPERUSER;
> ERROR 42501
SET ROLE application;
> SET
INSERT INTO t DEFAULT VALUES;
> INSERT 0 1
CREATE INDEX ON t (id);
> CREATE INDEX
SELECT siding.create_invite();
> ERROR 42501
SELECT siding.set_scope_column('t', 'id');
> ERROR 42501
CREATE ROLE friend;
> ERROR 42501
RESET ROLE;
> RESET

-- Changes to roles are transactional.
BEGIN; DROP ROLE reader; CREATE ROLE ghost; ROLLBACK;
> BEGIN
> DROP ROLE
> CREATE ROLE
> ROLLBACK
SET ROLE ghost;
> ERROR 22023
DROP ROLE reader;
> DROP ROLE
DROP ROLE siding;
> ERROR 55006

-- A change of password that was left open does not bring back a right that was taken away meanwhile.
b: SET ROLE application;
> SET
b: BEGIN; ALTER ROLE application PASSWORD 'other';
> BEGIN
> ALTER ROLE
REVOKE pg_write_all_data FROM application;
> REVOKE ROLE
b: COMMIT;
> ERROR 40001
b: INSERT INTO t DEFAULT VALUES;
> ERROR 42501

-- A prepared statement follows "$user".
CREATE SCHEMA application; CREATE TABLE application.t AS SELECT 7 AS id; PREPARE p AS SELECT id FROM t;
> CREATE SCHEMA
> SELECT 1
> PREPARE
SET ROLE application; EXECUTE p; RESET ROLE;
> SET
> id int4
> 7
> RESET

-- Privileges on single objects are not kept. What would suggest that they are fails, unless it comes from a dump.
GRANT SELECT ON ALL TABLES IN SCHEMA public TO application;
> WARNING 01000
> GRANT
GRANT INSERT ON ALL TABLES IN SCHEMA public TO application;
> ERROR 0A000
GRANT SELECT ON t TO application;
> ERROR 0A000
REVOKE INSERT ON t FROM application;
> ERROR 0A000
REVOKE ALL ON t FROM PUBLIC;
> ERROR 0A000
GRANT INSERT ON t TO PUBLIC;
> ERROR 0A000
REVOKE ALL ON t FROM not_yet_made;
> ERROR 42704
SET check_function_bodies = false;
> SET
GRANT SELECT ON t TO application;
> ERROR 0A000
SET search_path = ''; GRANT SELECT ON public.t TO application; RESET search_path;
> SET
> WARNING 01000
> GRANT
> RESET
CREATE FUNCTION wipe() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'DELETE FROM public.t';
> WARNING 01000
> CREATE FUNCTION
SET ROLE application; SELECT wipe();
> SET
> ERROR 42501
