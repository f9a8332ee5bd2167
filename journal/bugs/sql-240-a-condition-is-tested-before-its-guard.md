# SQL-240: a locking query tested a condition before its guard

**How it showed.** `WITH given AS (SELECT 'north'::text AS term) SELECT ... FROM sorted j, given WHERE term ~ '^[0-9]+$' AND j.id = term::int FOR UPDATE OF j` failed with 22P02, where PostgreSQL returns no rows.
A volatile part of WHERE could fail in the same way, on a row that a join with a volatile condition rules out.

**Cause.** The fix of [SQL-220](sql-220-a-sorted-view-is-locked-whole.md) brought it. It took the condition on the locked rows below the join, and left the guard above.

**Fix.** A condition that the given values make constant is tested before any row is read (`narrow_locks` in `query/src/planner/region.rs`). Nothing goes below a join with a volatile condition (`test_before_lock` in `query/src/bind/lock.rs`).

**Test.** The guarded queries in the script `queries/subqueries_are_locked_before_a_join`.

**Cost.** With a volatile condition in both the join and WHERE, all of the view's rows are locked, as in [SQL-221](sql-221-early-locks-take-too-many-rows.md).

**What is left.** A volatile part of WHERE on the locked rows is tested before an `EXISTS` or `IN` beside it. PostgreSQL mostly does the same, and promises no order. `CASE` gives one.
