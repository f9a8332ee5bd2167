# SQL-161: `$2` hid a parameter that is called `"$2"`

**How it showed.** In an SQL function whose first parameter is called `"$2"`, that name read the second one.

**Cause.** The fix of [SQL-144](sql-144-number-means-a-variable.md) brought it. It gave each parameter its number as another name, and a later name hides an earlier one.

**Fix.** The numbers come before all names.

**Test.** The end of the script `procedural/numbers_mean_only_parameters`. It cost nothing.
