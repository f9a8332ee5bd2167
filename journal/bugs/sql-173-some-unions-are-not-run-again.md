# SQL-173: some unions are not run again after a wait for a lock (open)

**How it shows.** A row's join column changes while `FOR UPDATE`, `UPDATE` or `DELETE` waits for it. PostgreSQL finds its new partner in a `UNION ALL`, and [so does Siding](sql-145-lateral-union-keeps-its-old-row.md),
unless the union is in WITH, or is tied to the row only through a later union or a very large computed column, or only by a WHERE above its left join. The row then has no partner, as with a plain table. It is never given beside a wrong one.

**Cause.** The recheck is made while the statement is bound. Only later is it known whether a query of WITH is inlined, and whether a left join is really an inner one. And a union is run with only those conditions that can be tested already.

**Fix.** The recheck of SQL-145 was extended to conditions outside the union, and these are what it left. Running every union in WITH again would differ from PostgreSQL where it has two readers.
To close them the recheck must be made from the simplified plan, which has not been tried.

**Test.** `update_from_a_named_union_passes_a_changed_row_over` is expected to fail.
