# SETTLE-1 (open): a settled update is listed once its only witness is gone

**Found by** seed 9300030 of `crews_that_pool`, which fails for it.

**How it shows.** A depot settles a strict node's update, deletes the row and collects it, while that node is left out of the roll call. It then loses the scope. When the author's own announcement arrives, every node lists it as lost, although the delete saw it.

**Cause.** The update comes under a dot that no head covers. Only the collector's record tells that the delete saw it (`store/src/gc/last_writes.rs`), and other depots got a live set in place of the tombstone.
Our first guess, from the final row alone, was that a later update's mark had been lost. That update had never seen this one.

**No fix.** The record would have to travel with the live set. Without it the entry is on the safe side, as after a restore from before the collection.

**Test.** `nor_is_it_if_the_depot_that_collected_it_is_lost` is expected to fail.
