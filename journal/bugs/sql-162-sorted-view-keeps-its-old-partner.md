# SQL-162: a locked row of a sorted view is not joined anew (open)

**How it showed.** `sorted j JOIN crews c ON c.id = j.crew FOR UPDATE OF j`, where `sorted` is a view with `ORDER BY`, waited for a change of `j.crew` and left the job out.
PostgreSQL gives it with its new crew. For a plain table or view it leaves the job out too.

**Cause.** PostgreSQL locks inside a subquery that it plans by itself, before the join. Siding does so only under a `LIMIT` (`lock_under_limits` in `query/src/bind/lock.rs`).
Otherwise it locks after the join, and tests the old partner again.

**Not fixed.** There was no time to try. The lock would have to go into every subquery that [stands apart](sql-140-lateral-subquery-loses-its-row-after-a-wait.md),
and the outer query's conditions below it, or a query for one row of such a view would lock them all.

**Test.** `for_update_of_a_sorted_view_keeps_its_old_partner`, which is expected to fail.
