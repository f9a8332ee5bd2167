# STORE-409 (DESIGN-2): a collected row came back after a salvage with a stale copy

**Found by** the simulation. A model-run review of the design found the cause, and showed it on real nodes.

**How it showed.** Seed 43510724 of `a_salvage_leaves_no_deleted_row_alive` fails with "a deleted row is back on node 0". It fails the same way at `91728d2f`.
The wrong state lasts, and spreads. After the failure we synced every node with both full depots four times, two simulated minutes apart. From the first round on, both depots and three other nodes showed the row.

**The trace**, with `SIDING_ROW=0972782b`. Nodes 0 and 1 are the full depots. In this run a node can be damaged before it has delivered everything.

1. Node 2 deletes the row, and collects it without waiting for the others. Node 6 loses the row to that collection too.
2. Node 1, which has heard of neither, moves the row. Node 6 then salvages with node 1 as its source, and has the row alive again.
3. Nodes 4 and 5 update the row late. Node 0 drops the root and writes a true epitaph, and all but node 6 follow.
4. Node 6 keeps the root, and takes the epitaph back. The take-back reaches every node.
5. Node 0 gets the root and the first values again, at their old dots, and shows the row.

It is not [STORE-407](store-402-a-salvage-brought-back-a-collected-row.md) as that is described. The salvage itself writes no mark, and the salvaged node's syncs do not end it.

**Cause.** Where a salvage can make no live set, it deletes anew the rows of the copy that it had collected. It passed over those that had moved, and kept the head that covers their delete. So the node was behind no horizon, and was never sent a live set.

**Fix.** It deletes those too, in the scope where they were collected, as the sieve now does ([DESIGN-6](design-6-a-collected-row-came-back-by-a-move.md)).

**Tests.** `mending_from_a_depot_that_has_moved_a_collected_row_leaves_it_deleted`, and the seed. After each salvage and merge, tests also assert that no row is alive which the node has collected.

**What is left.** The note names only what this node has collected itself. If a live set removed the row here, and the collector is gone, the row comes back. The loss is then listed.
