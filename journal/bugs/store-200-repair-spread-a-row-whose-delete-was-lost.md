# STORE-200: repair spread a row whose delete a salvage had lost

This was found by attacking the fixes of STORE-160 to 163.

**How it showed.** A depot lost the file with a delete, and was salvaged with no copy, so it showed the row again. The node that had deleted the row collected its tombstone before the two met.
Repair then gave it the row, which stayed on both for good. This was shown between two stores.

**Cause.** The depot's heads cover the delete, so it is sent neither that nor a live set. A repair is let through because a peer with the same heads knows of every delete, which a salvaged one does not.

**Fix.** If a repair brings a live row whose root this node's `rows/COLLECTED` names, it deletes the row anew in the same step (`delete_if_collected_here` in `store/src/gc/live_set.rs`).
So it never shows the row, and the new delete reaches every node as any other does. An update that had lost to the first delete stays listed.

**Tests.** `repair_spreads_no_readable_row_whose_lost_delete_has_been_collected`, `a_row_that_is_deleted_anew_keeps_its_late_update`, `the_node_that_collected_a_row_deletes_it_wherever_it_has_spread`.

**Cost.** Once any loss has been listed, a repair that brings rows from behind a horizon reads the note.

**What is left.** A node that had the row removed by a live set takes it back, and shows it until it repairs with a node that collected it. Its note does not name the row. Its survey finds the place vacant,
but so it does if a stolen mate has sent a head without its row, and repair must then bring that row. Deleting it on the survey's word was not tried, since it could delete live rows everywhere.
`repair_spreads_no_row_with_a_lost_delete_to_a_node_that_had_it_removed_by_a_live_set` is expected to fail.

An attack on this fix found [STORE-220](store-220-a-forged-tombstone-had-a-row-of-the-catalog-deleted.md).

**How it ended.** By [the rule](../salvaged-heads.md), the salvaged depot does not cover the delete, and gets a live set before any repair. The open test passes unchanged. The trial of two depots remains, under STORE-163.
