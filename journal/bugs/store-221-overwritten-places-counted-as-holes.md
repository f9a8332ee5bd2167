# STORE-221: overwritten places counted as holes if their head was lost

This came with the fix of [STORE-163](store-163-a-sync-brings-rows-whose-deletes-were-lost.md).

**How it showed.** One bad block had the head of a lane, and another had rows of the same scope. The depot was salvaged with no copy. Later a sound row of that lane was deleted and collected. A stale node that
still had an overwritten update of it kept that as a late one. This was shown between stores.

**Cause.** Every place past a lost head that had no readable cell became a hole, also where the readable items showed that it had been overwritten. Live sets count holes as items.
In a lane with very many updates, such holes could also have taken the room of real ones, since only 100,000 ranges count.

**Fix.** Only those places count that have an item, or whose item may be lost (`add_holes_past_heads` in `store/src/repair/salvage.rs`), as for the holes behind a head.

**Test.** `an_overwritten_update_is_no_hole_although_its_head_is_lost`.
