# SQL-20: settings end up with other values

**How it showed.** RESET ALL undid SET ROLE. `SET TIME ZONE INTERVAL '5' HOUR` set five seconds. A plain SET in a function with a SET clause was
undone. `current_setting('app.x')` failed after its SET LOCAL had ended.

**Cause.** Four separate omissions.

**Fix.** Each now follows PostgreSQL. A session remembers the names of up to 1,024 settings of the application's own. What is left: a plain SET in a
function to the very value that the session has already is not noticed, so an outer SET LOCAL comes back.

**Tests.** The case of SQL-20, and the script `session/settings_that_last`.

**Cost.** None.
