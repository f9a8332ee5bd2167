# SYNC-223: a move was torn behind a peer that hid one of its old scopes

This is a fifth way to [SYNC-151](sync-151-hidden-scope-tears-a-move.md).

**How it showed.** One transaction moved a row out of scope a, and another out of b. A regional depot of b took its half, hid b, and gained a from a node that had not heard of the move.
A tablet of both scopes took the half in b from it, and showed one row gone and the other still there. The simulation found it, in the runs that found [SYNC-221](sync-221-root-made-up-in-a-hidden-scope.md).

**Cause.** A sender that shows a scope was taken to have seen to the old halves there. But it sees to nothing for the heads of a scope that it hides, and it sends those too.

**Fix.** A copy counts as seen to only if the sender shows both its scope and that of the head which names it (`require_fellow_copies` in `sync/src/staging/transfer.rs`, and `offers_that_cover` in `sync/src/apply/readiness.rs`).
Copies that a head names only through its writer's list in the global scope were left out, which was [SYNC-240](sync-240-listed-copies-of-a-hidden-head.md).

**Tests.** `a_peer_has_seen_to_nothing_for_a_head_in_a_scope_that_it_hides` and `a_scope_is_not_gained_on_the_word_of_a_peer_that_hides_the_head`.

**Cost.** A batch with rows of a scope that its sender has lost waits for their original old halves, if the receiver cannot redo those. No format changed.

**Since then** [clearances and departures](../borders.md) have replaced this fix. Its tests still run.
