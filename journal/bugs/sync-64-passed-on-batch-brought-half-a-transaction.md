# SYNC-64: a batch that was passed on brought half of a forwarded transaction

**How it showed.** A depot had forwarded one UPDATE to regions 3 and 4. A regional depot without region 4 held back a batch with the first copy, and passed it on to a node of both
regions, which showed that row alone. It is where the fixes of [SYNC-1](sync-1-depots-hold-each-other.md) and [SYNC-17](sync-17-two-moved-rows-brought-half-a-transaction.md) crossed.

**Cause.** The batch was judged by the rights of its maker, which held region 4 and so was taken to have seen to the copy there. But the node in between was never sent that region.

**Fix.** A batch that is passed on names the scopes that it is still whole in, and each node on its way narrows them.

**Test.** `a_batch_that_is_passed_on_without_a_scope_brings_no_half_of_a_forwarded_transaction`.

**Cost.** A new field in the manifest of such a batch.

**Since then** [clearances and departures](../borders.md) have replaced this fix. Its tests still run.
