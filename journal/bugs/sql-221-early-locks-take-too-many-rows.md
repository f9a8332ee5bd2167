# SQL-221: a lock before a join can take more rows than in PostgreSQL

**How it shows.** `sorted j JOIN crews c ON c.id = j.crew AND random() < 2 WHERE j.id = 2 FOR UPDATE OF j` locks every job, where PostgreSQL locks one. So does a query whose value comes from a function
in FROM, as in `JOIN abs(2) v (id)`, or whose condition is on a column that a lateral subquery computes. The rows returned are right, but the query can wait needlessly, deadlock, or fail with `NOWAIT`.

**Cause.** The fix of [SQL-162](sql-162-sorted-view-keeps-its-old-partner.md) brought it. Such rows are locked before the join, as in PostgreSQL, whose planner takes more conditions below the lock than Siding's does.

**Fix.** An inner join's volatile conditions are tested above it, so the rest is planned as any join is. An outer join with one takes conditions down to its preserved side.
The values of a plain function in FROM, and of a lateral subquery, are put into the conditions that narrow a lock.

**Test.** `for_update_of_a_sorted_view_locks_rows_that_where_rules_out` has all these forms.
