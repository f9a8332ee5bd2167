# STORE-80: a hole stayed open after its row was deleted, so an offline node kept the row

This came with the fix of [STORE-64](store-64-lost-rows-passed-for-collected.md), and was found by attacking it.

**How it showed.** A depot lost rows in a salvage. Another node deleted one of them and collected the delete. An offline node then got the depot's live set, and kept the row, with heads that covered its delete.

**Cause.** Only a collection closed a hole, and only on a node that had heard of it. One that had collected the row earlier left the hole out of its own live sets, but told nobody.
And if two nodes closed holes of one salvage at the same time, they wrote the same column, and the winner opened the loser's again.

**Fix.** A node that is sent a live set closes the holes at which the sender has no item inside its horizon. And when a merge brings new holes, the node closes those that its own live set
lacked before the merge (`close_holes_by` and `close_merged_holes` in `repair/holes.rs`).

**Tests.** `a_live_set_closes_the_hole_of_a_row_that_its_sender_has_collected`, `a_node_closes_the_hole_of_a_row_that_it_collected_before_it_heard_of_the_loss`,
`a_node_closes_the_hole_of_a_row_that_was_collected_before_its_first_copy`, `holes_that_two_nodes_close_at_the_same_time_both_stay_closed`.

**Cost.** Once a fleet has had a loss, two lookups for each scope of each merge. A merge that brings new holes reads the keys of their scope's items. A merge that closes holes is followed or preceded by a commit, which counts as unsynced until a peer has it.

The hole of an update that a delete has replaced can stay open. An offline node then takes that update for one that the delete never saw, until repair erases it
(`a_lost_update_of_a_row_that_is_deleted_later_is_erased_by_repair`).
