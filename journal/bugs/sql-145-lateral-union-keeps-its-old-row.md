# SQL-145: a lateral UNION ALL kept its old row after a wait for a lock

**How it showed.** `jobs j LEFT JOIN LATERAL (SELECT ... WHERE id = j.crew UNION ALL SELECT ... WHERE id = j.crew) c ON true FOR UPDATE OF j` waited for a change of `j.crew`, and gave the changed job beside its old crew.
PostgreSQL does that for [most subqueries](sql-140-lateral-subquery-loses-its-row-after-a-wait.md), but it runs a `UNION ALL` again, and gives the new crew.
With the condition outside the union, the job lost its crew, and `UPDATE ... FROM` passed it over.

**Cause.** The recheck (`query/src/bind/lock.rs`) stopped at a union.

**Fix.** It has a copy of the union as a subquery, with the later conditions on its columns. If a value that this reads has changed, it is run, and the first row that passes the rest of the recheck is taken.
A union whose branches need a cast stands apart, as in PostgreSQL.

**Tests.** The case `for_update_keeps_the_old_partner_from_a_lateral_union`, and the script `queries/unions_run_again_after_a_wait`.

**Cost.** A statement that locks or writes rows joined to a union plans it twice. A changed row that had several partners gets the first new one in the place of each, as in PostgreSQL.
PostgreSQL does that even if the change is in an unrelated column. Siding then keeps the partners.

**Second reading (2b90e485).** The case is stricter. Its steps are the same, and it takes only the new crew, where it also took NULL.
It still requires that the query has waited.

**What differs is no bug.** After a change of an unrelated column, PostgreSQL gives the first partner twice and the second never. No order of the two transactions gives that. Siding gives what the query finds if it runs after the writer,
which is what READ COMMITTED's second test is for. `row_keeps_each_partner_from_a_union_after_an_unrelated_change` asserts that answer.
