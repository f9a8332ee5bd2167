-- A role reads; with pg_write_all_data it writes and changes the schema; only a superuser administers.
CREATE TABLE t (id serial);
> CREATE TABLE
CREATE USER reader PASSWORD 'secret';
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

-- Privileges on single objects are not kept, and that is never silent.
GRANT SELECT ON t TO application;
> WARNING 01000
> GRANT
REVOKE INSERT ON t FROM application;
> ERROR 0A000
