# SQL-162: a locked row of a sorted view was not joined anew

**How it showed.** `sorted j JOIN crews c ON c.id = j.crew FOR UPDATE OF j`, where `sorted` is a view with `ORDER BY`, waited for a change of `j.crew` and left the job out.
PostgreSQL gives it with its new crew. For a plain table or view it leaves the job out too. Views with `security_barrier` or with WITH differed in the same way, and so did the order of an outer `ORDER BY`.

**Cause.** PostgreSQL locks inside a subquery that it plans by itself, before the join. Siding did so only under a `LIMIT`. Otherwise it locked after the join, and tested the old partner again.

**Fix.** The rows of a subquery that [stands apart](sql-140-lateral-subquery-loses-its-row-after-a-wait.md) are locked before they are joined or sorted (`lock_before_use` in `query/src/bind/lock.rs`).
The planner already takes the outer query's conditions below a lock. It now also takes there what follows from a join's equalities (`narrow_locks` in `planner/region.rs`),
or a query for one crew would lock the jobs of all. A row that is locked early counts as [seen](../../docs/conflicts.md) only once it is in the result, or a later `DELETE` could erase a peer's write that nobody was shown.

**Tests.** The cases `for_update_of_a_sorted_view_keeps_its_old_partner` and `lock_in_a_sorted_subquery_hides_what_an_export_missed`, and the script `queries/subqueries_are_locked_before_a_join`.

**Cost.** As in PostgreSQL, such a query also locks the rows that the join or an outer `LIMIT` then leaves out. It can lock [more than PostgreSQL does](sql-221-early-locks-take-too-many-rows.md). `SKIP LOCKED` still locks only the rows that it returns.
