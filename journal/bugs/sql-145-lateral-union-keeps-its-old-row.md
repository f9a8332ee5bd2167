# SQL-145: a lateral UNION ALL keeps its old row after a wait for a lock (open)

**How it shows.** `jobs j LEFT JOIN LATERAL (SELECT ... WHERE id = j.crew UNION ALL SELECT ... WHERE id = j.crew) c ON true FOR UPDATE OF j` waits for a change of `j.crew`, and gives the changed job beside its old crew.
PostgreSQL does that for [most subqueries](sql-140-lateral-subquery-loses-its-row-after-a-wait.md), but it runs a `UNION ALL` again, and gives the new crew.

**Cause.** The recheck (`query/src/bind/lock.rs`) stops at a union, since a row does not say which branch it came from.

**Fix.** None has been tried, for lack of time. Each branch could write its number to a slot, and the recheck test only that branch's conditions.
That would give NULL, as a plain join does. To give the new crew, the recheck would have to run the union again.

**Test.** `for_update_keeps_the_old_partner_from_a_lateral_union` is expected to fail.
