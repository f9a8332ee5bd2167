# PROM-79: an old folder's move of a collected row listed an update that the delete had seen

**How it showed.** Once, in seed 3012 of `record.py`. A tablet updated a part, others overwrote that, and the tablet deleted the part and later its asset. Both were collected. A depot was then put back to a folder that
had the first update, and moved the asset, which took the part along. Its log shows that it was merging several large batches at that moment, and that two repairs followed. The part stayed deleted, but the first update was
listed as `update_delete` on every node, for good. Nothing was lost.

**Cause.** The move copies the old value to a new place in another scope, where only the digests of an epitaph tell that the delete saw it (`store/src/crdt/rootless.rs`). The epitaph is made from what the live set takes away.
The depot merged one peer's overwriting of the update and another's live set in one step. So the live set took the later write, before that could be forwarded, and the epitaph named only that one.

A sibling: two old folders can each make an epitaph, from different states of the row. Only one was kept, by the order of their bytes.

**Fix.** An epitaph also erases the copies that the collected cells had beaten. And a node that meets two epitaphs announces one with the digests of both, which beats them.

**Tests.** `an_old_folders_move_lists_no_update_that_was_overwritten_before_the_delete` and `an_old_folders_move_lists_no_update_that_an_older_folder_lacks`. The first has the steps that the log showed, but the run itself cannot be replayed.
