# PROM-101: a lost delete of a row that once moved holds the tablets of its old scope back (open)

**How it shows.** A row moves from region 1 to region 2. A depot later deletes it, and is restored or emptied before any other node of region 2 has heard. Region 1's tablets, which no longer even showed
the row, are then held back until `siding.release`, with all of their work that rests on that depot's later writes. No client wrote across scopes. 737ac3f does the same.

It failed seeds 2010 and 5019 of `record.py`, and fault seed 710001 with 20 nodes. In 5019 two tablets could not deliver over 200,000 rows. In 710001 the lost depot's merges in the old region also needed a place of its own merges
in the new one. That wait would be needless too. Its cause was not found: random moves, updates and deletes of one row without children did not bring it about.
Seeds 6012 and 6015 of `record.py` failed later, with a delete 1.3 s and 0.7 s before its depot was restored.

**Cause.** A commit copies a delete and its erasures to the row's old scopes, and those copies need the client's scope (`store/src/write/placer.rs`). [PROM-4](prom-4-forwarding-counted-as-a-half.md) ended only the need in the other direction.
In the three runs the transaction had also written a receipt in the new region, so to show the delete would have shown half of it, and the documents allow that wait. In the case it wrote nothing else.
Either way it is the depot's own copy that makes two halves of a transaction in one scope.

**An attempt, which was not kept.** A depot's commit did not copy its delete to the old scopes. The next node to merge the original did, or a merge that touched the row or moved its parent, or the collector.
That passed 2,400 simulations and ended the wait where another node holds the row's new scope. But the case still failed as it is written, since with no such node the depot must forward the delete itself in the end.
And until the copy is made, the old scope still has the row's values. By reading, a tablet that then moves the parent drags a deleted child back for a while. That is worse than a wait which `siding.release` ends.

To let a copy that lacks its original pass unapplied has not been tried.

**Test.** The case `lost_delete_holds_a_tablet_of_the_rows_old_scope` is expected to fail. `scripts/promises --without lost_deletes` steps round it.
