# BOUND-7: text from an earlier release may have changed its meaning

Found by a model-run review of the code, while its neighbours were fixed.

**How it showed.** A view or a body that REPORTS-10 has changed under 0.7.0 stays so after the upgrade. One that 0.7.0 stored can also still change by a rename on the other side of a fork.

**Cause.** Nothing that was stored says what a column was called when a function's rows or a body were bound.

**Open.** A guess from the times of the cells would flag every correlated subquery over a table that has ever had a rename. Creating the object again mends it, and protects it.

That is no proof, and one way is left to try. A column's definition keeps its first name. For each text that is older than a rename, the check after a fork could give the column that name again, compare the two
[meanings](../stored-meanings.md), roll back, and list the text if they differ. It needs that check to be owed once after an upgrade, where it locks tables and may drop definitions, and it misses a name between two renames. It was not built.

**Tests.** `view_that_a_rename_under_the_previous_release_has_changed_is_mended_or_listed`.
