# SEC-300: copies that were not traced

**How it showed.** Each of these gave every tablet a scoped table's values:

1. An `INSERT` from `siding.history`, `siding.conflicts`, `siding.lost_updates` or `siding.row_data`, and `CREATE TABLE AS` from those through a function or a temporary table.
2. `ADD COLUMN ... DEFAULT f()` and `ALTER ... TYPE ... USING f(id)`.
3. Copying the table to a temporary one, dropping it, creating it again and copying back.
4. A copy from a materialized view that was made after some later rule.
5. A cursor's parameter.

And a function that read a private row and returned only `FOUND` could not fill an unscoped table.

**Cause.** 1, 2 and 5 had no plan that named the table. In 3, the count of rules was taken from the live tables, so it fell with the drop, and the new table passed for older than the rule.
In 4, the view's own age stood for that of its table's rule. A function's result was all that any of its statements had given.

**Fix.** `Catalog::private_since` answers for live tables, dropped ones and materialized views. Listed rows are [traced as they are read](../private-copies.md#listed-rows).
`ALTER TABLE` and cursors tell the tracer where their values go, and PL/pgSQL what it returns.

**Tests.** `listed_rows_of_a_scoped_table_are_not_copied_to_every_tablet`, and more forms in `no_statement_copies_scoped_values_to_a_newer_unscoped_table`.

**What is left.** Transition tables count as `NEW` and `OLD`, and are not traced.
