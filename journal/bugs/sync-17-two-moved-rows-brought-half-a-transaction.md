# SYNC-17, SYNC-51: two moved rows brought half of a transaction

**How it showed.** One offline UPDATE closed two defects that had been handed to regions 3 and 4. A tablet of both heard from a mate of region 3, and showed one of them closed. It was found while fixing PROM-5.

**Cause.** Each forwarded copy needed only places in the old regions, which the tablet does not hold. The copies could not simply need each other, since forwarding that is lost with its depot must need no release.

**Fix.** Copies of one writer's cells that a merge makes in several scopes name each other as *fellow copies*. That binds only a node that cannot make the copies itself, and only in a batch from a peer that lacks the other scope. A depot's batch therefore
gets through, once it [knows the node's scopes](sync-65-fellow-copies-and-changing-scopes.md).

A merge that forwards in over 128 scopes lists them once, in its head of the global scope, and its other heads name that one.

A scope that is gained waits for the fellow copies of what is already shown, unless the peer that offers it has that head too. To trust any peer that may hold both scopes was not
enough, since it can be behind (SYNC-51). So a node's terms say that it is gaining scopes, and its peers then name such heads by empty spans. And a peer that has the right to a scope
counts as lacking it until its batches are whole in it.

**Tests.** The cases `two_moved_rows_bring_half_a_transaction`, `rows_moved_to_many_regions_bring_half_a_transaction` and `gained_region_brings_half_a_transaction_of_moved_rows`.
In `forwarding.rs`, `a_transaction_that_is_forwarded_to_any_number_of_scopes_is_whole_from_a_mate`, `a_gained_scope_waits_for_the_copies_that_go_with_those_already_shown`
and `a_gained_scope_does_not_wait_for_copies_that_are_lost_with_their_depot`.

**Cost.** Heads have a new kind of need, which older nodes would wait for for ever, so the protocol and the formats have changed. If the forwarder is lost and the only copy is behind a regional depot that lacks the old scopes, it takes a release.
After a wide merge, its writer's head of the global scope has an entry for each destination. The terms of a round have one more flag, and a peer of a node that gains a scope reads its heads once more.

**What is left.** [SYNC-19](sync-19-writer-that-knows-of-no-move.md).

**Since then** [clearances and departures](../borders.md) have replaced this fix. Its tests still run.
