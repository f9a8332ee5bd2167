# SQL-22: two catalogs panic

**How it showed.** Reading either failed with XX000.

**Cause.** They share their row makers with views that have one column more.

**Fix.** That column is set only where it exists.

**Tests.** The case of SQL-22.

**Cost.** None.
