# SYNC-65, SYNC-66: fellow copies went wrong while a peer's scopes changed

Both were left by the fix of [SYNC-17](sync-17-two-moved-rows-brought-half-a-transaction.md), which has a node wait for the forwarded copies of one transaction in the scopes that its peer lacks.

**How they showed.** A tablet had been given a second region by one depot, and called another that had not heard. It was sent the first region only, and showed half of a forwarded UPDATE (SYNC-65).
And a mate's large batch waited for a copy that was lost with its depot. It went on waiting after the mate had gained that region and another depot's copy, until a restart or a release (SYNC-66).

**Cause.** A depot was taken to have sent every scope. And what a batch waits for is fixed when it arrives, while a later round leaves out what a staged batch has.

**Fix.** A depot that sends fewer scopes than the node shows is judged like any peer. When a peer's batches come to be whole in a further scope, those that wait for copies there are thrown away and fetched again.

A mate that had the right to a scope and did not hold it yet still brought such a half, if its batch overtook or was read back after a restart. Now it does not send that scope ahead, a staging
file records the scopes that its sender held, and a relayed batch is judged by those too.

**Tests.** In `forwarding.rs`, `a_depot_that_has_not_heard_of_a_grant_brings_no_half_of_a_forwarded_transaction`, `a_batch_that_waits_for_a_lost_copy_passes_once_its_peer_has_that_scope`, and
the two of `a_mate_that_is_gaining_a_scope`. The relayed batch has no test of its own.

**Cost.** A batch that is thrown away crosses the link twice. The header of a staging file has a new field.

**Since then** [clearances and departures](../borders.md) have replaced this fix. Its tests still run.
