# STORE-70: files that a compaction had replaced brought old values back

**How it showed.** In a fault run of damage and restores (seed 301), a node was killed just after a compaction, and its list of files was cut short. After its salvage a deleted row was back, and it spread to every node. Nothing was listed for it.

**Cause.** Neither list had that compaction, and only some of its inputs had been deleted. A compaction that reaches the bottom drops deletions and sets sequence numbers to 0. So an old input that was still there beat the output,
with the very values that a deleted input had replaced. Another node had listed a loss, so the salvage took the row for one that its copy had lost (STORE-20). An unsynced update could be undone in the same way.

**Fix.** If a listed file is missing, and the only unlisted compaction has reached the bottom, the files below the missing one are not read in its range of keys (`note_replaced_below`).
And while any file may be missing, a salvage gives its copy no rows but those that are known to be lost (STORE-64).

**Test.** `files_that_a_compaction_has_replaced_bring_no_old_values_back`.

**Cost.** None.

**A remainder, fixed later.** Nothing tells which files are replaced if the spare list is lost too, if a second compaction has also ended since the last write, or if the deleted input was flushed after that write.
So the salvage no longer needs to know. A row in an unlisted file whose numbers are 0, be it compacted or ingested, is saved even if it seems overwritten, and the merge rule decides between its forms.
Of two heads the one counts that says it was written later. What a join cannot tell is a removal, so the note of collected places is asked of every row, and a form from a scope that was given up is left out.

The tests are `files_that_a_compaction_has_replaced_bring_no_old_values_back_without_any_list` and `whichever_inputs_of_a_compaction_are_left_a_salvage_with_no_list_finds_the_newest_rows`.
Such a salvage can count a row twice, and can list an overwritten write as lost, if a replaced file still has its item.

**Second reading.** cea7aa67 only moves the wait for a compaction into a function. Its test keeps its assertion, and adds collections and the store's own check. It is stricter.

**With no list at all**, a file of a large commit could be gone unnoticed, so its deleted rows were back and nothing was listed. Every key is now [in doubt](../listed-losses.md) then. An item that may be from a replaced file is listed without its row, as a write that may be lost.
The test is `a_salvage_with_no_list_of_files_vouches_for_no_write_that_has_left_no_trace`.

That failed `damaged_folders_of_0_2_0`. Such a folder has no spare list, so the loss of `CURRENT` alone listed a loss and dropped its logins. Its list is trusted if it reads to its end.
One that was cut between two edits looks sound, also to that release, since it kept no watermark.

**With a spare list that lacks only a compaction**, each missing file was taken for an input of that. A flushed file that was deleted by accident is still noticed, by the count of the log's writes. One of a large commit was not, so it is now in doubt like any other.
The test is `a_missing_file_of_a_large_commit_is_listed_although_the_list_of_files_lacks_a_compaction`.

The price is paid if such a file really was an input, the node crashed just after the compaction, and its list was damaged: it waits for a peer or for `siding salvage`, and may list a write that was only overwritten.
To copy the list before a compaction's inputs are deleted would spare that. RocksDB has a listener for it, and its Rust binding has none.

**Reproduced for 0.6.0**, as a limit: `overwritten_writes_are_listed_with_no_list_of_files_although_every_row_is_saved`. The compaction has dropped every trace of those writes, and with no list they could as well have been in a file that is gone.
With few overwritten writes, as in the first test of this page, nothing was listed even with no list.
