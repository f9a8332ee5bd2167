# SYNC-68: a depot's staged batch brought half a transaction to a tablet that had gained a scope

**How it showed.** A depot had forwarded one UPDATE to regions 3 and 4. A tablet of region 3 had that depot's batch staged when another depot, which lacked the UPDATE, gave it region 4.
It applied both, and showed one of the two rows updated. It is what was left of [SYNC-65](sync-65-fellow-copies-and-changing-scopes.md).

**Cause.** A depot that sent all the scopes which the tablet showed at the time was taken to have seen to the fellow copies in every scope.
A batch that overtakes had the same fault from any peer, since it was judged by its sender's rights.

**Fix.** Both exceptions are gone. A batch is judged by the scopes that its sender sends in that round.

**Tests.** `a_depots_staged_batch_brings_no_half_to_a_node_that_gains_the_other_scope_elsewhere` and `a_staged_batch_that_overtakes_brings_no_half_to_a_node_that_gains_the_other_scope`.

**Cost.** If a tablet gains a scope while a depot's batch with such copies is staged, that batch crosses the link twice. No format changed.

**Since then** [clearances and departures](../borders.md) have replaced this fix. Its tests still run.
