# OFFICE-2: a row with no scope cost a restore its table

Found by an independent model-run test that moved a Django application to Siding.

**How it showed.** A listed row with NULL in its scope column failed the `COPY`, or the foreign key of a scope parent.

**Cause.** The two checks of a missing scope did not ask whether listed rows were being restored.

**Fix.** They do, and the row is kept on the depots.

**Tests.** `dump_restores_a_table_with_a_listed_row_that_has_no_scope`, `dump_restores_the_scopes_of_children_beside_a_listed_one_that_names_no_parent`.
