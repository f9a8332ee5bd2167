# WAITS-6: dropping a scope discarded all held batches

Found by an independent model-run test of 0.4.0.

**How it showed.** A regional depot had the only copy of a lost tablet's rows of region 1. They went when region 3 was taken from it.

**Cause.** A drop emptied the inbox, since every transfer leaves out what the node had.

**Fix.** Held work that lies within the kept scopes stays, with its files. The node loses nothing that it leaves out.

**Tests.** `dropping_an_unrelated_scope_discards_a_held_batch`.

A regional depot also passes all held work on to the full depots, so that it is not the only copy (`a_full_depot_has_the_held_work_of_a_scope_that_a_regional_one_loses`). That costs one more transfer to each.

## The rest: a batch with rows of the lost scope

Such a batch was still discarded, when the scope was dropped or hidden. It was lost if its sender was too, and the holder was a tablet, or had not met a full depot in between.

**Fix.** The batch stays, and is offered to the depots in reach (`sync/src/session/offering.rs`). The scope is dropped only once depots have said that they keep every lane of it, applied or flushed (`sync/src/replica/receipts.rs`).
Until then the scope is hidden. A depot does not vouch for a batch whose scope it is losing itself, and its word ends with the round, so two cannot rely on each other.

Two more ways to lose such a batch were found by reading. None was passed on once its sender had been revoked, as a lost tablet is, although its holder would still have applied it.
And a depot made room by discarding what a peer had passed on, in the belief that the peer still held it.

**Tests.** `held_work_outlasts_a_scope_that_is_lost_before_a_full_depot_is_met` and `sync/tests/sync/stranded.rs`. The test of [SYNC-132](sync-132-batch-of-a-lost-scope-kept.md) had demanded the discard.
A second reading agreed that this was the loss itself. It now demands that the batch stays unapplied, goes to no mate without the scope, and is gone after a sync with a depot.

**Cost.** Two new messages. A node keeps a lost scope on its disk, hidden, until it has met depots for all scopes of its held batches.

**What is not kept** is a batch that cannot be passed on: one that lacks frames or large values, or carries a change that the holder refuses. Its sender was never told that it had arrived.
