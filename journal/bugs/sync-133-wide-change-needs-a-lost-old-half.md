# SYNC-133: a wide change made other depots wait for an old half that had long been redone

This came with the fix of [SYNC-18](sync-18-lost-old-half-of-a-move.md).

**How it showed.** The old half of a move was lost with its depot, and another depot redid it. That depot later moved a row of the same lane, and wrote in more than 128 scopes. Every node with the old scope
then held its batches back until `siding.release`.

**Cause.** Copies inherit the redoable positions of their sources, and a wide change turns those into ordinary needs. So the depot came to need a position that it had never had. No node checks that
a redoable position exists, so a stolen tablet could have named one too.

**Fix.** If the node holds that scope and lacks the position, the wide change is a transaction there too, and its own position stands for what it has redone (`scopes_of_missing` in `store/src/write/placer.rs`).

**Test.** `a_wide_change_needs_no_old_half_that_was_lost`.

**What is left.** A wide change on a node that lacks the old scope still needs the old half itself, as all moves did before.

**Cost.** Such a merge counts as one transaction, as one with too many sources does.

**Since then** [clearances and departures](../borders.md) have replaced this fix. Its tests still run.
