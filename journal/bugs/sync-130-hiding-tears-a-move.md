# SYNC-130: a tablet that hid the new scope of a move showed half of its transaction

This came with the fix of [SYNC-18](sync-18-lost-old-half-of-a-move.md).

**How it showed.** One transaction moved a row from scope a to b, and updated another in c. A tablet with all three held a mate's batch of c back for the rest. It then lost b and hid it, and showed
the update while the row was still in a.

**Cause.** A transfer's conditions are fixed when it arrives. The tablet held b then, so it was to redo the old half and did not wait for it. Hiding b ended the wait for the new half, which was the only condition.
Fellow copies had the same hole.

**Fix.** A transfer notes the scopes from which the node was to make copies (`scopes_to_copy_from` in `sync/src/staging/transfer.rs`). If one is hidden, the transfer is discarded, and comes again with the right conditions.

**Test.** `a_node_that_hides_the_scope_of_a_new_half_waits_for_the_old_one`.

**Cost.** Such a batch crosses the link twice.

**Since then** [clearances and departures](../borders.md) have replaced this fix. Its tests still run.
