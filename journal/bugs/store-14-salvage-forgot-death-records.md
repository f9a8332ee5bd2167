# STORE-14: `siding salvage` forgot which moved rows had been deleted

**How it showed.** It was found by reading, beside STORE-8. After a salvage with no peer, the node had none of its death records, which are what stops a late move from bringing a collected row back.

**Cause.** The salvage took rows, heads and local data, and left that key space to a peer's copy even when there was none.

**Fix.** With no peer's copy, it keeps every death record that it can read.

**Test.** `a_salvage_with_no_peer_keeps_the_record_of_a_collected_row_that_had_moved`.

**Cost.** None.
