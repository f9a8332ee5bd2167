# SLEEPER-2: a kill after the merge of a drop lost its rows

**How it showed.** In a model-run check, the depot that had dropped a table was lost, and a tablet told a second depot. That one was killed as soon as the table was gone. Its entry said `"rows": 100000, "rows_kept": 0`.

**Cause.** The rows were to come from the snapshot before the merge, which is only in memory.

**First fix, in 0.6.0.** At its start, a full depot filled each empty shelf from its history. That may be off or full, and lacks the authors and the lost updates.

**Fix.** The depot fills the shelf [before the merge](../saving-before-a-merge.md), and the reading of the history is deleted. It now does so even if another depot's second-hand rows come with the drop, since those may be fewer.

**Test.** `depot_that_is_killed_after_it_merges_the_drop_of_a_table_keeps_the_rows`, the same for a column, and the same with no history.
