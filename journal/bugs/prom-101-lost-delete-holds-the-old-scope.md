# PROM-101: a lost delete of a row that once moved holds the tablets of its old scope back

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

**A second attempt, which was not kept either.** It let a copy that lacks its original pass unapplied. The merge left out a delete and its erasures if the delete's tag named the scope where the row lives, and
the row was not deleted there. A release stood in for waiving the need. The lost transaction had also written a receipt in the new region. The tablet's batch passed, and the depot kept the row. But:

- The two then had the same heads and other items in the old scope. Every audit began a repair that changed nothing.
- When the row was moved back, the tablet's delete counted, and the row vanished from the depot too. That is half of the lost transaction, and nothing would list it.
- If the tablet had collected its tombstone before the restore, its live set and death record deleted the row on the depot at once, which is the same half.

To store the copy and not count it would mend only the first. The other two cannot be mended on the depot: the tablet has erased the values and holds a delete or a death record, and neither can be taken back.
So once the old scope has been told, a row that returns there is either deleted everywhere, which is half a transaction, or shown by the depot and never by that tablet. The wait leaves that choice to the operator, and lists it.
The only other way is not to tell the old scope while the original can still be lost. That was the first attempt, and with no other node of the new scope it means never.

**Fix.** Neither argument covers a transaction that wrote nothing but deletes, as in the case. An old scope that gets a copy of each has all of it, so its head needs only the places of the updates that were erased.
A node that gets the delete only that way erases what its digests name, or it would list updates that the delete had seen.

**What is left.** The recorded runs above would still wait. Their transactions wrote more, and that is really lost.

**Tests.** The case `lost_delete_holds_a_tablet_of_the_rows_old_scope`, and `the_copy_of_a_delete_stands_for_a_transaction_that_did_nothing_else`.
