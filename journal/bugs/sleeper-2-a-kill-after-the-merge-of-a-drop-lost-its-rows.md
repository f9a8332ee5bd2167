# SLEEPER-2: a kill after the merge of a drop lost its rows

**How it showed.** In a model-run check, the depot that had dropped a table was lost, and a tablet told a second depot. That one was killed as soon as the table was gone. Its entry said `"rows": 100000, "rows_kept": 0`.

**Cause.** The rows were to come from the snapshot before the merge, which is only in memory.

**Fix.** At its start, a full depot fills each empty shelf from its history, which is written with the merge (`fill_from_history`).
To fill the shelf before the merge would need no history, but the store does not know what a publication's definitions mean until it has merged them.

**Test.** `depot_that_is_killed_after_it_merges_the_drop_of_a_table_keeps_the_rows`, and the same for a column.

**Cost.** Such rows have no `written_by` or `written_at`, and include the dropping depot's own. While a shelf stays empty, each start reads the history once, in the background.

**What is left.** A history that is switched off, or had no room for the merge, has nothing to give. Lost updates that the drop ended are not brought back this way.
