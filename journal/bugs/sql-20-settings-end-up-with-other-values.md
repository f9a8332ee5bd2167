# SQL-20: settings end up with other values

**How it showed.** RESET ALL undid SET ROLE. `SET TIME ZONE INTERVAL '5' HOUR` set five seconds. A plain SET in a function with a SET clause was
undone. `current_setting('app.x')` failed after its SET LOCAL had ended.

**Cause.** Four separate omissions.

**Fix.** Each now follows PostgreSQL. A session remembers the names of up to 1,024 settings of the application's own. A plain SET in a function counts
even if it is to the value that the session has already.

**Tests.** The case of SQL-20, and the scripts `session/settings_that_last` and `session/setting_the_same_value`.

**Cost.** None.
