# SQL-221: a lock before a join can take more rows than in PostgreSQL (open)

**How it shows.** `sorted j JOIN crews c ON c.id = j.crew AND random() < 2 WHERE j.id = 2 FOR UPDATE OF j` locks every job, where PostgreSQL locks one. So does a query whose value comes from a function
in FROM, as in `JOIN abs(2) v (id)`, or whose condition is on a column that a lateral subquery computes. The rows returned are right, but the query can wait needlessly, deadlock, or fail with `NOWAIT`.

**Cause.** The fix of [SQL-162](sql-162-sorted-view-keeps-its-old-partner.md) brought it. Such rows are locked before the join, as in PostgreSQL, whose planner takes more conditions below the lock than Siding's does.

**Not fixed.** [SQL-220](sql-220-a-sorted-view-is-locked-whole.md) mended the likelier forms, and no fix was tried for these. A join with a volatile condition is planned as written, with no condition taken below it.
SQL-162's fix stays, since without it a row was missing from the answer.

**Test.** `for_update_of_a_sorted_view_locks_rows_that_where_rules_out`, which is expected to fail.
