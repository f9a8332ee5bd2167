# SYNC-132: a held batch with rows of a lost scope stayed on the disk

This came with the fix of [SYNC-113](sync-113-hidden-scope-given-back.md).

**How it showed.** A tablet hid one scope, and a mate once waited for something in a second. The tablet later lost the second too, while it held back a batch with rows there. That batch could never be applied,
and stayed staged until the tablet met a depot.

**Cause.** A batch with rows of a hidden scope is kept if a peer has waited in that scope. That is meant for a scope which has been given back, but did not ask whether it had.

**Fix.** It asks (`finish_needless` in `sync/src/replica.rs`).

**Test.** `a_batch_with_rows_of_a_scope_that_is_lost_is_kept_only_until_a_depot_has_it`. At first it demanded that the batch go at once, which could lose the only copy ([WAITS-6](waits-6-dropping-a-scope-discarded-held-batches.md)).
