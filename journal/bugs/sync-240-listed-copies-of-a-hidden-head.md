# SYNC-240: a widely forwarded transaction was torn behind a peer that hid one of its scopes

This is what the fix of [SYNC-223](sync-223-hidden-head-counted-as-seen-to.md) left.

**How it showed.** A depot forwarded one transaction to 140 scopes. A tablet took its part in the first, hid that scope, and gained the second from a node that had not heard of the transaction.
A mate of both scopes synced with it, and showed the write in the first scope without the one in the second. With two scopes the mate waited, as it should.

**Cause.** So many fellow copies are named through their writer's list in the global scope. Those counted as seen to wherever the sender showed their scope, even if it hid the head that counts on the list.

**Fix.** If such a head is in a scope that the sender hides, the batch waits for all the listed copies in the receiver's scopes (`dependencies_of` in `sync/src/apply/readiness.rs`).

**Test.** `a_peer_that_hides_a_head_has_seen_to_none_of_its_listed_copies`.

**Cost.** The same wait as in SYNC-223. No format changed.

**Since then** [clearances and departures](../borders.md) have replaced this fix. Its tests still run.
