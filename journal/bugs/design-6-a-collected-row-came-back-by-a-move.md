# DESIGN-6: a collected row came back if a restored depot had moved it

**Found by** a model-run review of the design, which predicted it by reading.

**How it showed.** A tablet collected a row, and was salvaged offline. Its depot was restored to before the delete, and moved the row. Both then showed it, and nothing was listed.

**Cause.** The sieve deletes anew a row that the note of collected places names, but passed over one that had moved, since "a row that has moved has a death record". That is false if it moved after its collection.

**Fix.** The new delete is written in the scope where the row was collected, and forwarding carries it on (`store/src/gc/anew.rs`). It counts as seen only what this node has had in that scope. [STORE-409](store-409-a-salvage-with-a-stale-copy-revived-a-row.md) is the same mistake in the salvage itself.

**Test.** `salvaged_tablet_deletes_anew_a_collected_row_that_a_restored_depot_has_moved`.
