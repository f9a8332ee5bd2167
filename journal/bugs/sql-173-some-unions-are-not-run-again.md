# SQL-173: some unions were not run again after a wait for a lock

**How it showed.** A row's join column changed while `FOR UPDATE`, `UPDATE` or `DELETE` waited for it. PostgreSQL finds its new partner in a `UNION ALL`, and [so did Siding](sql-145-lateral-union-keeps-its-old-row.md),
unless the union was in WITH, or was tied to the row only through a later union, a very large computed column, a volatile condition or a WHERE above its left join. The row then had no partner.

**Cause.** The recheck is made while the statement is bound, before a query of WITH is inlined. And a union was run again only if a condition that can be tested inside it read a changed value.

**Fix.** The binder itself inlines a query of WITH that has such a union and one reader. And the recheck notes the values that the other conditions depend on (`tied_to`).
If one of those has changed and the old partner no longer passes, the union is run again, and its rows are tried in turn.

**Tests.** The case `update_from_a_named_union_passes_a_changed_row_over`, and the script `queries/distant_unions_run_again_after_a_wait`.

**Cost.** For each such changed row, the whole union may be read into memory. If a second reader of the named query comes later, as in `RETURNING`, the query runs twice,
and the row finds its new partner where PostgreSQL passes it over.

**That difference is no bug.** The row has a partner before the change and after it, so either order of the two transactions updates it. PostgreSQL updates nothing, and only because a second model keeps it from inlining the query.
Siding gives the answer of the order in which the locks were granted. `row_finds_its_new_partner_in_a_union_that_is_read_twice` asserts it.
