# SQL-220: a query for one row of a sorted view locked all of them

**How it showed.** `sorted j JOIN (VALUES (2)) v (id) ON v.id = j.id FOR UPDATE OF j` locked every job, where PostgreSQL locks one. So it waited for unrelated rows, or failed with `NOWAIT`.
The same happened with values in a WITH query, with a condition inside the partner's subquery or an `EXISTS`, and with `(j.id, c.name) IN (...)` or another OR over both sides, and with `WHERE j.crew = my_crew()`, where the function is volatile.

**Cause.** The fix of [SQL-162](sql-162-sorted-view-keeps-its-old-partner.md) brought it. Such rows are locked before the join, and `narrow_locks` (`query/src/planner/region.rs`) drew only on the join's own equalities.

**Fix.** It also draws on those values and conditions, and on what each side of an OR says about the locked rows. A volatile part of WHERE that reads only those rows is tested before they are locked, as in PostgreSQL (`test_before_lock` in `query/src/bind/lock.rs`).
[SQL-221](sql-221-early-locks-take-too-many-rows.md) is what remains.

**Test.** The queries with `NOWAIT` in the script `queries/subqueries_are_locked_before_a_join`. It cost nothing.
