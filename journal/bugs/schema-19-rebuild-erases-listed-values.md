# SCHEMA-19: a migration that copied a table erased the values that were listed for it

**How it showed.** Two migrations in a row. What came late for the first was listed, and the second then dropped the table. No copy can have
had those values, and nobody had dismissed them.

**Cause.** DROP and TRUNCATE erased every cell that their node had.

**Fix.** If the transaction has used the table before, they leave the cells that are only listed.

**Test.** `rebuild_keeps_what_was_listed`, and the second part of `siding-lab migrations`. It cost nothing.

**What is left.** A DROP by itself, and a DELETE, still take a row's listed values with them, as the way to be rid of those.

**Since then** those go to [the history](../history.md), as `values_that_were_only_listed_go_to_the_history` shows.

**Second fix.** No `DROP`, `TRUNCATE` or `DELETE` erases a value that is only listed. It stays until it is dismissed: `value_that_is_only_listed_outlasts_its_row_until_it_is_dismissed`.
It costs that dismissal, and a `DELETE` looks for such values in each row of a table that has had a column dropped or converted.
At first such an entry became `update_delete`, though nobody had updated the row, and the fault run caught that. It stays `schema`. The model of the merge rule has the same two rules now.
