# SQL-19: lock table on a view

**How it showed.** Others went on writing to a table whose view was locked.

**Cause.** Only the view was locked.

**Fix.** The tables and views that it reads are locked too, at any depth.

**Tests.** The case of SQL-19.

**Cost.** None.
