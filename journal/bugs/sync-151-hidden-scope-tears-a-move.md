# SYNC-151: a move was torn on a node that hides a scope, or behind one

The fix of [SYNC-18](sync-18-lost-old-half-of-a-move.md) let this reach clients' own moves. The same rule already held for fellow copies, which only forwarding writes.

**How it showed.** In seed 31001501 of the simulation of hidden scopes. A depot's transaction moved a row out of region 2 and wrote an unscoped one. A regional depot that hid region 2 took the unscoped half,
and a tablet of region 2 took that from it. The tablet showed the one write without the other.

**Cause.** A node does not wait for an old half if it can write that again itself, or if the sender holds the old scope and so has seen to it. Both went by what a node holds. But it forwards
nothing to or from a hidden scope, and waits for nothing there. There were four ways:

- the sender hides the old scope;
- the node gains the old scope from a peer that hides it;
- the node gains the old scope while it hides the new one;
- the node hides the new scope after the batch has come, which is just what a held batch makes it do.

**Fix.** A batch says which of its scopes the sender hides, and those do not count as seen to. Nor do a node's own hidden scopes count when it gains one. A batch that it was to forward from a scope
is fetched again once that is hidden. The same ways were found by hand, and mended, as [SYNC-130](sync-130-hiding-tears-a-move.md), [SYNC-131](sync-131-hidden-scope-vouches-for-an-old-half.md) and
[SYNC-135](sync-135-gained-scope-without-its-old-half.md).

**Tests.** The seed, as `a_regional_depot_that_hides_a_scope_passes_no_torn_move_on`, and one test for each way, from `a_peer_that_hides_the_old_scope_has_not_seen_to_the_old_half` on in `forwarding.rs`.

**Cost.** A round's first manifest grows by a byte, on the wire and in staging files. A node that hides a scope may fetch its held batches once more.

**Since then** [clearances and departures](../borders.md) have replaced this fix. Its tests still run.
