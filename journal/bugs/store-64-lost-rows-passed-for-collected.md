# STORE-64 and STORE-66: lost rows passed for collected, and collected rows for lost

**How it showed.**

- STORE-64: the only depot lost 128 rows to a bad block, and was salvaged. A tablet had them all, and had missed one collected delete. When the two met, the tablet lost them too.
- STORE-66: a stolen tablet listed a loss that never was, with the places of another scope's rows. A damaged node that had missed their deletes then brought them back. This came with the fix of STORE-20.

**Cause.** A live set says that whatever its sender lacks inside a horizon was collected. The places of lost writes were only in the list of losses, which any member can write, so live sets could not go by them and the salvage should not have.

**Fix.** A salvage that lists a loss also writes its *holes* into a row of each scope concerned (`repair/holes.rs`). Only a node that may write that scope can forge one.
Every live set counts the holes as items, also on a node that has taken its copy from the salvaged one. A node that collects a row takes its places out of the holes first.
A mending node goes by the holes too, and no longer by the list.

**Tests.** `salvaged_depot_takes_the_last_copies_from_an_offline_tablet`, `a_copy_of_a_salvaged_depot_takes_no_rows_from_an_offline_node`, `rows_that_were_lost_with_their_items_are_not_taken_from_an_offline_node`,
`a_lost_row_that_is_deleted_later_stays_deleted`, `a_forged_loss_revives_no_row_of_another_scope`.

**Cost.** One row that is never collected in each scope that has had a loss. One more lookup for each live set and for each 256 collected tombstones. In such a scope, each live set also reads `rows/COLLECTED`.

**What is left.** If rows are lost together with their items, and are older than a collection that the node did not make itself, nothing tells them from collected ones. They are listed as lost, and are no holes, since deleted rows
would come back with them. So a node that has missed a later delete still loses them. `rows_from_before_a_first_copy_that_were_lost_with_their_items_are_not_taken` is expected to fail.
