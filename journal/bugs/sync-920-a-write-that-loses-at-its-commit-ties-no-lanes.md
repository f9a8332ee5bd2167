# SYNC-920: a write that loses at its own commit ties no lanes

**How it shows.** In seed 849142 of `moves_late_scoping_restores_and_salvage_hold_when_crossed`, at `190e3cf5`, a full depot shows a torn transaction. It has the insert of transaction 37,
and neither its two updates nor what replaced them. The sender has the rest, so nothing is lost.

**Cause.** Transactions 37 and 40 of one strict node waited at the gate together, and wrote the same cells. The later one was decided first. Cells are placed after the join (`Placer::place`), so 37's updates took no position:
its three rows have only position 3 of their lane. `LaneTies` finds an overwritten write by its hole, and this lane has none. So it passed a regional depot's held batch without the lane of 40.
The seed passes if a debugger empties the result of `LaneTies::find`, though that changes the rest of the run too.

**On real nodes** (reasoned, and reproduced in the simulated fleet). The seed's own order needs two open transactions of one node in one row. Row locks forbid that, and the simulation has none.
But a merge takes no lock, and of two deletes only one is left:

1. A transaction on a node with scopes deletes R and inserts S.
2. Between its draft and its write, a merge brings a peer's delete of R that beats it. The window is short, unless the commit waits for strict peers.
3. Its own delete takes no position, and `leaves_trace` has counted it as traceable.
4. Its lane passes between depots while the peer's is held back. The receiver shows S, and R alive, until that hold ends.

An update that loses to another node's stays as a rival, and so has its position.

**Fix.** A transaction is traceable only if each row that it wrote has taken a position (`Placer::end_transaction`). Otherwise its lane goes only with its whole scope.
`Round::admit` reports such a row for a group commit, and `ChunkMerger::merge` for a larger one. A write that loses later, while a larger commit catches up, has had its position and leaves a hole.
That covers both orders and changes no format. Row locks in the simulation would only have hidden this seed.

**Test.** `a_transaction_whose_delete_lost_at_its_commit_waits_for_the_winner` plays the four steps with 2 inserts and with 600. It and the seed fail without the fix.
Its first version passed without it: the two deletes were one second apart, and the tablets' clocks 1.5, so the wrong one won.
