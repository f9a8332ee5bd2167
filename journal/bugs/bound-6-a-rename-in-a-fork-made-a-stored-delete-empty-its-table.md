# BOUND-6: a rename in a fork made a stored DELETE empty its table

Found by a model-run review of the code, while its neighbours were fixed.

**How it showed.** One side renamed `crews.crew`, and the other created a procedure with `crew IN (SELECT crew FROM crews)`. It then deleted every row, and was not listed.

**Cause.** A body follows no rename, and the inner name fell to the outer column.

**Fix.** Such a name is qualified as it is stored. The body then fails, and the check after the fork lists it.

**Tests.** `body_does_not_take_to_an_outer_column_after_a_rename_from_the_other_side_of_a_fork`.

**Cost, and what is left.** A body that an earlier release stored is not qualified (BOUND-7).
