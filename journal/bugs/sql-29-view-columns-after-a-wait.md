# SQL-29: a view's columns after a wait for a lock

**How it showed.** `jobs LEFT JOIN view ... WHERE shown = 'none' FOR UPDATE` returned a job that had lost its partner while the query waited, if `shown`
was a `coalesce`. And after any wait, a view's `note::int` failed although nothing read it.

**Cause.** The fixes of SQL-8 and ENGINE-6 did not know of each other. The recheck filled the right side with NULL, but the join had been planned as an
inner one, so `shown` was computed afterwards, from those NULLs. The recheck also computed every column of a view.

**Fix.** What a recheck may have to make NULL is computed before the lock, unless it is then NULL by itself. A recheck leaves out the columns that are
computed where they are used.

**Tests.** The script `queries/rechecking_view_columns`.

**Cost.** None.
