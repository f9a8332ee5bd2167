-- A time zone's interval has its fields, and a setting stays known when its value is rolled back.
SET TIME ZONE INTERVAL '-05:30' HOUR TO MINUTE;
> SET
SELECT timestamptz '2024-07-01 00:00Z';
> timestamptz timestamptz
> 2024-06-30 18:30:00-05:30
SET TIME ZONE INTERVAL '90' MINUTE;
> SET
SELECT timestamptz '2024-07-01 00:00Z';
> timestamptz timestamptz
> 2024-07-01 01:30:00+01:30
SELECT current_setting('app.crew', true);
> current_setting text
> NULL
BEGIN;
> BEGIN
SET app.crew = '7';
> SET
ROLLBACK;
> ROLLBACK
SELECT current_setting('app.crew', true) = '';
> ?column? bool
> t
-- DISCARD ALL, unlike RESET ALL, ends SET ROLE.
CREATE ROLE settings_that_last;
> CREATE ROLE
SET ROLE settings_that_last;
> SET
DISCARD ALL;
> DISCARD ALL
SELECT current_user = session_user;
> ?column? bool
> t
DROP ROLE settings_that_last;
> DROP ROLE
