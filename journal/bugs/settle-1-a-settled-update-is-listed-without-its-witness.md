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

## SETTLE-2 (open)

A salvage also gives updates new dots, and the same follows. Seed 32090341 of `a_salvage_leaves_no_deleted_row_alive` fails for it, in 10 of 24 runs on busy cores and in none of 12 on idle ones.
Where its damage falls differs from run to run. The code from before STORE-403's fix failed it in 1 of 16.

A salvage already names the old places of what it has announced again, and we began to judge by those. But it can put an update at one dot with its row's root, and a node that has collected the row drops all of that dot.
The update's original would then be erased although no delete had seen it. That would trade a needless entry for a loss. An exact record needs each row and version, for millions of rows.

`an_update_that_a_salvage_has_announced_again_is_not_listed_if_its_delete_saw_it` is expected to fail.
