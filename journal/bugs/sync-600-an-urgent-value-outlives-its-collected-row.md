# SYNC-600: an urgent value outlives its collected row

A tablet's urgent update went ahead of its backlog. Another node saw the value and deleted the row. The row was collected without waiting for the tablet, and then the backlog arrived.
Unless a full depot had a record of the row's last writes, the value was listed as a late write. Seed 1004 of the urgent simulation found it.

**Cause.** The delete erased the cell at its reissued place. Collection covers that place, but not the one where the transaction was committed, so the cell there looked new.

| option | against it |
| --- | --- |
| The author takes a cell for collected if its reissued place is covered | It must keep both places for good. And once its backlog has gone up, a live set no longer tells whether the delete saw the copy. |
| Keep a tombstone while its erased versions are not covered | A value that was overwritten first leaves only a mark, which has no version of it. |
| **Keep edited tombstones while such a backlog is outstanding** | Chosen. It keeps more than it must, but only after a revocation, only rows that existed then, and for a year at most. |

**Fix** (`store/src/gc/ahead.rs`). A reissuer's head says how far the author's own lane had come. The backlog is outstanding until one of that node's heads has come as far.

**What is left.** The rule goes by times. It can miss a row whose inserter's clock was ahead of the author's, and a backlog on an old disk of a node that has answered the roll call. The depot's record of last writes is then the only guard.

**The rest, reproduced** by a model-run test on real nodes. We expected it to need a fast clock, but it does not: since [FLAKY-1](flaky-1-a-revoked-tablet-stopped-collection.md) a revoked author's backlog keeps no tombstone. So a revocation, a restore of the depot and a new invite are enough. `restored_depot_lists_an_urgent_value_that_it_deleted` is expected to fail, and passes without the restore. No fix was tried.

**Fixed in 0.6.0.** A backup has the records ([the rule](../own-records.md)), and the case passes.
