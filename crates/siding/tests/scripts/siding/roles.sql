-- What is particular to Siding in roles. Only a superuser administers.
CREATE TABLE t (id serial);
> CREATE TABLE
CREATE USER reader PASSWORD 'secret' IN ROLE pg_read_all_data;
> CREATE ROLE
CREATE USER application PASSWORD 'secret';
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
> ERROR 42501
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
> COMMIT
b: INSERT INTO t DEFAULT VALUES;
> ERROR 42501

-- A prepared statement follows "$user".
CREATE SCHEMA AUTHORIZATION application; CREATE TABLE application.t AS SELECT 7 AS id; GRANT SELECT ON application.t TO application; PREPARE p AS SELECT id FROM t;
> CREATE SCHEMA
> SELECT 1
> GRANT
> PREPARE
SET ROLE application; EXECUTE p; RESET ROLE;
> SET
> id int4
> 7
> RESET

-- Only a dump may name a role that does not exist.
REVOKE ALL ON t FROM not_yet_made;
> ERROR 42704
SET check_function_bodies = false; SET search_path = ''; GRANT SELECT ON public.t TO not_yet_made; RESET search_path;
> SET
> SET
> WARNING 42704
> GRANT
> RESET

-- What is not kept is refused.
REVOKE EXECUTE ON FUNCTION pg_sleep(float8) FROM PUBLIC;
> ERROR 0A000
REVOKE SELECT ON pg_class FROM PUBLIC;
> ERROR 0A000
ALTER ROLE application RENAME TO app;
> ERROR 0A000

-- A dump grants on an aggregate as on a function.
CREATE FUNCTION plus(int, int) RETURNS int RETURN $1 + $2; CREATE AGGREGATE total(int) (sfunc = plus, stype = int);
> CREATE FUNCTION
> CREATE AGGREGATE
REVOKE ALL ON FUNCTION total(int) FROM PUBLIC;
> REVOKE
SET ROLE application; SELECT total(1);
> SET
> ERROR 42501

-- A superuser can lend its calls.
CREATE FUNCTION invite() RETURNS bool SECURITY DEFINER LANGUAGE sql AS 'SELECT siding.create_invite() IS NOT NULL';
> CREATE FUNCTION
SET ROLE application; SELECT invite();
> SET
> invite bool
> t
