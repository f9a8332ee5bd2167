# STORE-163: a sync brought a salvaged depot rows whose deletes it had lost

**How it showed.** A tablet inserted 2,000 rows in one transaction and deleted 20 in small ones. The only depot had all that, lost the file with it, and was salvaged with no copy, which listed a loss.
After the next sync it showed the 20 rows again, with no values.

On real nodes, with the binary of af501349, they showed for about a tenth of a second, until repair brought the deletes. They could last if the link went before the repair, and the tablet then collected its tombstones:
repair then had nothing to bring, and took the empty rows to the tablet. That was shown only between two stores.

**Cause.** The inserts and the deletes are in different lanes. The head of the inserts' lane was lost with the file, so the roots are news. A later commit had left the head of the deletes' lane readable, and the salvage keeps it.
So the deletes are holes that the head covers, and a batch does not bring them. The values do not come either, since the deletes have erased them.

**Fix.** In a scope that has holes, a salvage now also counts as holes the places that it has lost together with their heads, as `rows/OWN-HEADS` tells (`add_holes_past_heads` in `store/src/repair/salvage.rs`).
A batch that brings a root at a hole, with nothing else of its row, does not store it (`is_bare_root_in_hole` in `store/src/gc/live_set.rs`). If the row is deleted, that is the end of it. If it is alive, because updates
among the holes have overwritten all of its values, then repair brings it whole, and until then the hole keeps live sets from taking it. Nothing waits, and no message has changed.

Two other ways were considered, and not tried. A head cannot be taken back to before its first hole, since its writer signs it. A batch could bring what its sender has in the receiver's holes, but a relayed batch could not.

**Tests.** `a_sync_brings_a_salvaged_depot_no_row_whose_delete_it_has_lost` and `repair_spreads_no_row_whose_lost_delete_has_been_collected_meanwhile`. The controls are
`repair_brings_a_salvaged_depot_the_deletes_that_it_has_lost`, `a_live_row_whose_values_are_all_among_the_holes_comes_back_by_repair` and `a_salvage_keeps_a_row_without_values_that_its_copy_has_lost`.

**Cost.** A lost row that has no cell but its root comes back by repair, and not by the first batch. Such a salvage leaves more holes, and the hole of an overwritten update stays open, as before.

**What is left.** If `rows/OWN-HEADS` is lost too, or out of date after a power cut, the rows show as before until repair brings their deletes. A root alone can also be a row that was inserted with no values, so
not all can be held back. `a_sync_brings_no_row_whose_delete_was_lost_with_the_note_of_heads` is expected to fail.
A row also shows if its values can be read, or come from a peer that has not seen the delete. The node then has no trace of the delete.

**Second reading (9ac2ac07).** The two tests lost only their marks as expected failures, and check what they did. They and the controls passed 30 of 30 runs on a busy machine.
On real nodes, lost rows with only a key or a default came with the first batch. Those with nothing but NULLs came a moment later, by repair, so their transaction can show in part until then, while the loss is listed.
An attack on this fix found [STORE-221](store-221-overwritten-places-counted-as-holes.md).

**How it ended.** By [the rule](../salvaged-heads.md), a lane that may have lost a delete goes back to an earlier head, and the first batch brings the delete. The holding back of bare roots is gone. The open test passes unchanged, and `salvaged_tablet_shows_a_row_whose_delete_it_has_lost` shows it on real nodes.
It stayed open for a delete that two depots lose at once, until their trial [followed the same rule](../listed-losses.md). `a_sync_brings_a_delete_that_two_depots_have_lost_at_once` passes unchanged. A node that reaches no peer still shows the row.
