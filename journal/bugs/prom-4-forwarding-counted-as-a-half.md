# PROM-4, OTHER-1: a commit's own forwarding counted as half of the client's transaction

**How it showed.** A depot deleted a row that had once moved, or moved a child out of `#depots`, and was restored. The tablets had every cell that a
client wrote, but their batches were held back until `siding.release`.

**Cause.** Every scope that a commit forwarded to or from became a part of its transaction, which all the others needed.

**Fix.** Only the scopes that the client wrote are parts. What a commit forwards elsewhere needs them, and they do not need it. Copies need the places
that they were copied from, as a merge's do. A move into or out of `#depots` does not make that scope a part. The copy of a parked row needs
its insert there only if the inserting transaction may have written something else in that scope.

**Tests.** The cases `lost_delete_of_moved_row_holds_tablet` and `restored_depot_waits_for_the_depots_scope`.

**What was left.** A client's own move between two ordinary scopes is [SYNC-18](sync-18-lost-old-half-of-a-move.md). A release is still needed for a parked row that was updated in `#depots`, or whose
neighbour in its lane has been overwritten, since it then cannot be told whether its transaction wrote more.
An update may have overwritten one that has left no trace, and whose transaction wrote other parked rows. To treat updates as inserts are treated would show such an update without that transaction. An exact fix needs a trace that outlasts overwriting:
a cell of the store's own in each parked row that a transaction writes together with others, with their number. It was designed and not built, for lack of time.
A way without a new cell was considered: to trust an update if its lane has no gap between the insert and it, since an overwritten update leaves one. That would pass the open case, but it is not exact.
The overwritten update may be another depot's, whose gap is in a lane that the row no longer names. Half of its transaction would then be shown, which is worse than waiting for a release.
The open case is `restored_depot_waits_for_an_update_in_the_depots_scope`.

**Cost.** A commit's head can name other writers' places, within the same bound as a merge's. No format changed.

**How it ended.** Nothing is parked. A depot refuses a child of a key that rows of several scopes have, as other nodes did. The cases assert the refusal, write the child after the repair, and restore the depot. Users lose those inserts while the duplicate is listed.
Random moves with repeated keys, and then a restore of both depots, failed on 7 seeds of 7 with 0.3.0, and on none of them now.
