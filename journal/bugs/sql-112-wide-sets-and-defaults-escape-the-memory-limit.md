# SQL-112: wide grouping sets and the defaults of parameters escaped the memory limit

**How it showed.** `GROUP BY ROLLUP` of 30,000 items took gigabytes, and so did cubes of wide lists. So did `SELECT f24()`, where each function's default calls the one before twice,
and 2,000 calls of a function whose default is a literal of 2 MB.

**Cause.** [SQL-92](sql-92-cubes-escape-the-memory-limit.md) counted sets but not their members. [SQL-14](sql-14-short-statements-double-in-the-binder.md) did not count the copy of its function's defaults that each call gets.

**Fix.** Both draw on SQL-14's allowance, the members before they are made. A default is bound with an allowance of its own, so it may also gain only 1,000 parts from the functions that it calls.

**Tests.** The cases of SQL-112.

**Cost.** A statement whose grouping sets have more than about two million members fails with 54001.
