# SYNC-996: a key that a second delete saw was listed as lost

**Found by** the simulation.

**How it showed.** Seed 42520580 of `strict_mode_and_all_else_hold_in_any_mixture` fails with "listed and lost". Every node lists one lost update too many, to the end of the run. The row stays deleted, and no value is lost.
The check is right: a committed delete was shown that value. It is not [SETTLE-2](settle-1-a-settled-update-is-listed-without-its-witness.md), since the run has no salvage.

**The trace**, with `SIDING_ROW=027a8f1a`. Column 16 is the key. Nodes 0 and 1 are the full depots.

1. Node 2 deletes the row, and collects it without waiting for the others.
2. Without having seen that, node 6 writes columns 16 and 17 in transaction 18. Node 3 writes both in transaction 21, which wins.
3. Node 5 has 18 but not 21. It moves the row, deletes it in transaction 52, and collects it. No other node ever shows that tombstone, so no full depot has a record of what it saw.
4. Node 6 hears of the first delete, and loses the row's root. Node 0 gets both updates as late writes, with an epitaph that names neither.
5. Node 6 drops the cells of 18, as node 5's live set would have it do. The epitaph stays as it was.
6. Node 6 is sent those cells again. It erases the one in column 17, and every node follows. It keeps the one in column 16.

**Cause, by reading.** Step 6 matches `erase_collected_writes` in `store/src/gc/sieve.rs`. That passes over key columns, presumably because late writes are listed with their row's key. So it also spares a value of the key that has lost.
In step 5, `epitaph` adds no digests for a row whose root has already gone. We have not traced why node 0 did not drop the cells of 18 too.

**A smaller case was not found.** We left out the move, and ran one whole sync at a time on four nodes. In 2,186 such runs, in various orders, no node listed the value. Without the second delete all four did, rightly.
So it may take the move, or syncs that overlap. [Corner cases](../../docs/corner-cases.md#lost-updates) has a like limit for a row that has moved and been collected. It has not been tried on real nodes.

**Fix.** We had looked at step 6, where any fix is another erasure by absence. But in step 5 node 6 has both the writes and the live set that lacks them, which is all that any epitaph is made from.
It now adds them to the row's epitaph, as it would have done had the root gone in the same step.

**Test.** `a_key_that_a_second_delete_saw_is_not_listed` runs the seed. There is still no smaller case.
