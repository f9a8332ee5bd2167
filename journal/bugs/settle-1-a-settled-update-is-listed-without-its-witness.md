# SETTLE-1 and SETTLE-2: an update with two dots is listed once its only witness is gone

**Found by** seed 9300030 of `crews_that_pool`.

**How it showed.** A depot settles a strict node's update, deletes the row and collects it, while that node is left out of the roll call. It then loses the scope. When the author's own announcement arrives, every node lists it as lost, although the delete saw it.

**Cause.** The update comes under a dot that no head covers. Only the collector's record told that the delete saw it (`store/src/gc/last_writes.rs`), and other depots got a live set in place of the tombstone.
Our first guess, from the final row alone, was that a later update's mark had been lost. That update had never seen this one.

| option (all but the last only reasoned about) | verdict |
| --- | --- |
| Send the collector's records with the live set | A new format, and a year's records in every live set. |
| Keep the tombstone until the author's head covers the update | A mark does not say which transaction it ends, so a replaced update is missed. The author may also never come. |
| **The commit that settles also writes a row that says so** | Chosen (`store/src/gc/settled.rs`). A node with that row has had the update, so if a collected row has no trace of it, it was ended. 0.6.0 passes the row on unread. |

**Cost.** One row for each scope of a settled transaction, for good.

**Tests.** `nor_is_it_if_the_depot_that_collected_it_is_lost`, `nor_is_it_if_it_had_been_replaced` and `a_settled_update_stays_listed_if_the_delete_has_not_seen_it`.

## SETTLE-2

A salvage also gives updates new dots, and the same follows. Seed 32090341 of `a_salvage_leaves_no_deleted_row_alive` failed for it, in 10 of 24 runs on busy cores and in none of 12 on idle ones.
Where its damage falls differs from run to run. The code from before STORE-403's fix failed it in 1 of 16.

A salvage already names the old places of what it has announced again, and we began to judge by those. But it could put an update at one dot with its row's root, and a node that has collected the row drops all of that dot.
The update's original would then have been erased although no delete had seen it. That was a loss by itself ([STORE-404](store-404-a-salvaged-root-shared-its-dot.md)).

With that fixed, we had a salvage write a record like that of a settled transaction, and the test passed. **It lost a value, and was taken out.** In seed 46000373 the original replaced the salvaged copy, and a second salvage lost the original and took its lane back.
The node then had the record and no trace of the update, and erased it when it came again. So "has the record" does not mean "has had the update, or what ended it" once any salvage has lost something.

The same holds for SETTLE-1's record, which had been distrusted only where a scope has holes. It now counts only in a fleet that has listed no loss.

**Fix.** We had looked for a way to do without the witness. Now the witness stays. A salvage names the writers, with their nodes, whose updates it has given new dots (`store/src/repair/reannounced.rs`). A tombstone that has
an update or a mark of such a writer is not collected until the original has come, its author has answered the roll call, or a year has passed (`store/src/gc/ahead.rs`). Urgent transactions already had that rule. Nothing more is erased.

**Cost.** One more row for each scope of such a salvage, which 0.7.0 passes on unread. While that author is revoked or has lost the scope, the tombstones of the rows that its run has written stay.

**Test.** `an_update_that_a_salvage_has_announced_again_is_not_listed_if_its_delete_saw_it`. It had asserted that the row was collected, and now asserts that it is once the original has come.

**What is left.** The entry is still listed if the original comes from a node that is not its author and was not waited for, if the salvage could read no head of that writer, or if a node of 0.7.0 collects the row.

## SETTLE-1 after a loss (open)

Once any loss is listed, the record of a settling proves nothing, and the seen update is listed again. `nor_is_it_in_a_fleet_that_has_had_a_loss` is expected to fail.
`a_settled_update_is_listed_if_its_copy_has_been_lost` shows why. In both, the node that gets the original has the record, no trace of the update, and a listed loss. In one the delete saw the update, and in the other it did not.
So no rule on that node can be right in both, and one entry too many is the safer mistake.
