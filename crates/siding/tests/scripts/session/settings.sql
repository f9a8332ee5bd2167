SHOW search_path;
> search_path text
> "$user", public
> SHOW
SET search_path TO "My Schema", public;
> SET
SHOW search_path;
> search_path text
> "My Schema", public
> SHOW
SELECT current_schema(), current_schemas(true);
> current_schema name | current_schemas _name
> public | {pg_catalog,public}
SET search_path = '';
> SET
CREATE TABLE t (a int);
> ERROR 3F000
RESET search_path;
> RESET
SET statement_timeout = 90000;
> SET
SHOW statement_timeout;
> statement_timeout text
> 90s
> SHOW
SET statement_timeout = '2 min';
> SET
SHOW statement_timeout;
> statement_timeout text
> 2min
> SHOW
SET statement_timeout = 'soon';
> ERROR 22023
SET nonsense = 1;
> ERROR 42704
SHOW nonsense;
> ERROR 42704
SET server_version = '1';
> ERROR 55P02
SET TIME ZONE 'Europe/London';
> SET
SHOW timezone;
> TimeZone text
> Europe/London
> SHOW
SELECT timestamptz '2024-07-01 12:00+00';
> timestamptz timestamptz
> 2024-07-01 13:00:00+01
SET TIME ZONE -7;
> SET
SELECT timestamptz '2024-07-01 12:00+00';
> timestamptz timestamptz
> 2024-07-01 05:00:00-07
SET TIME ZONE 'Nowhere/Land';
> ERROR 22023
SET datestyle = iso, dmy;
> SET
SHOW datestyle;
> DateStyle text
> ISO, DMY
> SHOW
SELECT date '01/02/2024';
> date date
> 2024-02-01
SET intervalstyle = iso_8601; SET bytea_output = escape;
> SET
> SET
SELECT interval '1 day 2 hours', 'a\000'::bytea;
> interval interval | bytea bytea
> P1DT2H | a\000
RESET ALL;
> RESET

-- SET lasts if its transaction commits, and SET LOCAL never does.
BEGIN; SET app.user_id = '1'; SET LOCAL app.user_id = '2';
> BEGIN
> SET
> SET
SELECT current_setting('app.user_id'), current_setting('app.other', true);
> current_setting text | current_setting text
> 2 | NULL
COMMIT;
> COMMIT
SHOW app.user_id;
> app.user_id text
> 1
> SHOW
BEGIN; SELECT set_config('app.user_id', '3', false); ROLLBACK;
> BEGIN
> set_config text
> 3
> ROLLBACK
SHOW app.user_id;
> app.user_id text
> 1
> SHOW
SELECT set_config('app.user_id', '4', true), current_setting('app.user_id');
> set_config text | current_setting text
> 4 | 4
SHOW app.user_id;
> app.user_id text
> 1
> SHOW

SET client_min_messages = warning;
> SET
DROP TABLE IF EXISTS nothing;
> DROP TABLE
CREATE TEMP TABLE scratch (a int);
> CREATE TABLE
PREPARE p AS SELECT 1;
> PREPARE
DISCARD ALL;
> DISCARD ALL
DROP TABLE IF EXISTS scratch;
> NOTICE 00000
> DROP TABLE
EXECUTE p;
> ERROR 26000
SHOW app.user_id;
> app.user_id text
>
> SHOW
