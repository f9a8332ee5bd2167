# SYNC-52: a depot's lost copy of its own update held a tablet back

**How it showed.** A depot updated a row that two tablets had moved. It forwarded the update to the first one's scope, and then to the winner's. When it was lost, the winner was held
back for the first copy, until `siding.release`. It is what was left of [PROM-60](prom-60-lost-copy-of-a-delete.md).

**Cause.** A writer's own copy of its update looks like the original, so the second copy needed both.

**Fix.** A copy's head always needs the original. So a place that another's head does not need is only a copy, and is left out (`possible_originals` in `store/src/crdt/location.rs`).

**Test.** `an_update_that_is_forwarded_again_needs_only_its_original`. Its first form was held back for a client's move instead, and rightly, so it was corrected first.

**Cost.** Forwarding such an update reads a head or two for each of its places. No format changed.

**What is left.** If the depot has also committed a transaction in both scopes, each head needs the other. Losing that is losing half of a client's transaction.
If that transaction is safe and only the copy is lost, no release is needed (`a_lost_copy_needs_no_release_after_a_transaction_in_both_scopes`).
