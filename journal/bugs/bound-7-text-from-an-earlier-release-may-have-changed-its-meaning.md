# BOUND-7: text from an earlier release may have changed its meaning

Found by a model-run review of the code, while its neighbours were fixed.

**How it showed.** A view or a body that REPORTS-10 has changed under 0.7.0 stays so after the upgrade. One that 0.7.0 stored can also still change by a rename on the other side of a fork.

**Cause.** Nothing that was stored says what a column was called when a function's rows or a body were bound.

**Open.** A guess from the times of the cells would flag every correlated subquery over a table that has ever had a rename. Creating the object again mends it, and protects it.

**Tests.** `view_that_a_rename_under_the_previous_release_has_changed_is_mended_or_listed`.
