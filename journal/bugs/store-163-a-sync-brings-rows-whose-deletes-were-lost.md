# STORE-163: a sync brings a salvaged depot rows whose deletes it has lost (open)

**How it showed.** A tablet inserted 2,000 rows in one transaction and deleted 20 in small ones. The only depot had all that, lost the file with it, and was salvaged with no copy, which listed a loss.
After the next sync it showed the 20 rows again, with no values.

On real nodes, with the binary of af501349, they showed for about a tenth of a second, until repair brought the deletes. They can last if the link goes before the repair, and the tablet then collects its tombstones:
repair then has nothing to bring, and takes the empty rows to the tablet. That has been shown only between two stores.

**Cause.** The inserts and the deletes are in different lanes. The head of the inserts' lane was lost with the file, so the roots are news. A later commit had left the head of the deletes' lane readable, and the salvage keeps it.
So the deletes are holes that the head covers, and a batch does not bring them. The values do not come either, since the deletes have erased them.

**Not fixed.** No fix was tried in code. Three were considered:

- Take the head back to before its first hole. The readable cells after that would need new places, and a root in a new place can bring back a row that the peers have collected. The head's horizon would go too.
- Hold back a root that comes without its values. A delete is not the only thing that takes them from the root's place, since an update does too, so live rows would be held back whose updates are among the holes.
- Have a batch bring whatever its sender has in the receiver's holes, in the same step. That looks right, but the receiver would have to name its holes when it asks, which changes the protocol.

**Tests.** `a_sync_brings_a_salvaged_depot_no_row_whose_delete_it_has_lost` and `repair_spreads_no_row_whose_lost_delete_has_been_collected_meanwhile` are expected to fail.
`repair_brings_a_salvaged_depot_the_deletes_that_it_has_lost` is their control.
