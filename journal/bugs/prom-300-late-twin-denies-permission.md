# PROM-300: a duplicate that arrives before a commit makes it fail with "permission denied"

**How it showed.** In seed 8101 of `record.py` at 8f7f34e0, a tablet renumbered a parent to a free key, and the cascade rewrote two children. Before the commit, a merge brought two
other rows with that key, and a move of the parent to another scope. COMMIT failed with `42501`, and its hint named a conflict that the rollback had just taken away. Nothing was lost.

**Cause.** A child's scope is found at the commit, from the rows that then have its key. Rows of several scopes leave no right answer, and that refusal was worded for a duplicate which the client could have seen.

**Options.** Allowing `42501` in the checker would have hidden an error that no application retries. Putting the children under the transaction's own row would let the commit succeed, but it changes how
parents are chosen, which keeps one scope's children from another, and there was no time to test that well.

**How it ended.** If the transaction wrote the key of some of those rows and not of all, the commit fails with `40001`. A second try gets `23505`.
The case is `twin_that_arrives_under_a_transaction_is_no_matter_of_permission`.
