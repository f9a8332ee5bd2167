# SQL-88: a table under `WHERE false` counted as in use

**How it showed.** A function could not TRUNCATE a table that its calling query named only under `WHERE false`: 55006. PostgreSQL allows it, as Siding did before SQL-24.

**Cause.** SQL-24's rule counts every scan in the plan, and this one stays there, under a gate that never opens.

**Fix.** The scans under such a gate are skipped.

**Test.** The script `ddl/tables_under_a_false_condition`.

**Cost.** None.
