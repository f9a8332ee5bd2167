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

**A remainder, fixed later.** Rows that were lost together with their items, and were older than a collection that the node had not made itself, could not be told from collected ones. They were no holes,
so a node that had missed a later delete still lost them. Now a node that learns of a peer's collection, by a live set or a first copy, surveys the scope and notes in `rows/COLLECTED` which places have items.
A repair does so again. Every lost place that the note does not know to be vacant or collected is a hole. If the note is lost too, all are: an offline node may then keep a deleted row, which is the lesser harm, and the loss is listed.
The survey also keeps a lost file from uncovering a row that a live set had removed.

The tests are `rows_from_before_a_first_copy_that_were_lost_with_their_items_are_not_taken`, `a_row_that_was_collected_before_a_first_copy_does_not_pass_for_lost` and
`a_lost_file_revives_no_row_that_a_peers_live_set_had_removed`. Each such merge reads the keys of the scope's items once more, and syncs the note, which grows by about the size of a live set.

**How it ended.** With no note, the lanes go back and leave no holes, and the deletes that nothing names are [listed until a peer covers them](../listed-losses.md).
The test is `a_depot_that_has_lost_its_notes_leaves_no_deleted_row_on_an_offline_node`.
