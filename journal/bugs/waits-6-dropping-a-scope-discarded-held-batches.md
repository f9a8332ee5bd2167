# WAITS-6: dropping a scope discarded all held batches

Found by an independent model-run test of 0.4.0.

**How it showed.** A regional depot had the only copy of a lost tablet's rows of region 1. They went when region 3 was taken from it.

**Cause.** A drop emptied the inbox, since every transfer leaves out what the node had.

**Fix.** Held work that lies within the kept scopes stays, with its files. The node loses nothing that it leaves out.

**Tests.** `dropping_an_unrelated_scope_discards_a_held_batch`.

A regional depot also passes all held work on to the full depots, so that it is not the only copy (`a_full_depot_has_the_held_work_of_a_scope_that_a_regional_one_loses`). That costs one more transfer to each.

**What is left.** A held batch with rows in a scope that is taken away is still discarded. It is lost if its sender is too, and the holder is a tablet, or has not met a full depot in between.
To close that, a hand-over would need a receipt for batches that are passed on. `held_work_outlasts_a_scope_that_is_lost_before_a_full_depot_is_met` is expected to fail.

**An attempt at the rest, not merged.** The node that gives a scope up passes its held work to the taker, and waits for a receipt. If the taker lacks another scope of that batch, the scope stays hidden until a wider depot takes it.
That passed the expected failure and two new tests. It failed `a_batch_with_rows_of_a_scope_that_is_lost_is_not_kept_to_be_passed_on`, which demands the discard and has had no second reading, and it was not run on real nodes.
It also showed that a batch is not yet marked as held when `finish_needless` first runs after a start, and that `whole_snapshots` leaves out hidden scopes.
