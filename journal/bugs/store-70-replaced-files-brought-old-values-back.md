# STORE-70: files that a compaction had replaced brought old values back

**How it showed.** In a fault run of damage and restores (seed 301), a node was killed just after a compaction, and its list of files was cut short. After its salvage a deleted row was back, and it spread to every node. Nothing was listed for it.

**Cause.** Neither list had that compaction, and only some of its inputs had been deleted. A compaction that reaches the bottom drops deletions and sets sequence numbers to 0. So an old input that was still there beat the output,
with the very values that a deleted input had replaced. Another node had listed a loss, so the salvage took the row for one that its copy had lost (STORE-20). An unsynced update could be undone in the same way.

**Fix.** If a listed file is missing, and the only unlisted compaction has reached the bottom, the files below the missing one are not read in its range of keys (`note_replaced_below`).
And while any file may be missing, a salvage gives its copy no rows but those that are known to be lost (STORE-64).

**Test.** `files_that_a_compaction_has_replaced_bring_no_old_values_back`.

**Cost.** None.

**What is left.** Nothing tells which files are replaced if the spare list is lost too, if a second compaction has also ended since the last write, or if the deleted input was flushed after that write.
Old values can then still come back where the copy does not cover them, or if there is no copy. The cure is to copy the list before RocksDB deletes a file, and its Rust binding has no hook for that.
`files_that_a_compaction_has_replaced_bring_no_old_values_back_without_any_list` is expected to fail.

By reading, the fix could hide a live file if the newest file is really lost and the list is damaged, just after a compaction to the bottom that skipped a file in between. That was not reproduced.
