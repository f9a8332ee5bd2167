# PROM-79: an old folder's move of a collected row listed an update that the delete had seen (open)

**How it showed.** Once, in seed 3012 of `record.py`. A tablet updated a part, others overwrote that, and the tablet deleted the part and later its asset. Both were collected. A depot was then put back to a folder that
had the first update, and moved the asset, which took the part along. Its log shows that it was merging several large batches at that moment, and that two repairs followed. The part stayed deleted, but the first update was
listed as `update_delete` on every node, for good. Nothing was lost.

**Cause.** Not found. The move copies the old value to a new place in another scope, where only the digests of an epitaph can tell that the delete saw it (`epitaph` in `store/src/crdt/rootless.rs`). Those must have been
missing. It is like what is left of [KNOWN-6](known-6-seen-update-listed.md).

**What was tried.** 18 scripted fleets, which differed in who moved what, which tablets held the scopes, and who heard first; and 8 orders on two bare stores, half of them with the move in the midst of the live set's
merge. None listed the update. So there is no test but `record.py`, which fails when it meets this.
