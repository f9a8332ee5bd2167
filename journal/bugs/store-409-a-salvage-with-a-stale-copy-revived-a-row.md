# STORE-409 (open): a collected row comes back after a salvage with a stale copy

**How it shows.** Seed 43510724 of `a_salvage_leaves_no_deleted_row_alive` fails with "a deleted row is back on node 0". It fails the same way at `91728d2f`.
The wrong state lasts, and spreads. After the failure we synced every node with both full depots four times, two simulated minutes apart. From the first round on, both depots and three other nodes showed the row.

**The trace**, with `SIDING_ROW=0972782b`. Nodes 0 and 1 are the full depots. In this run a node can be damaged before it has delivered everything.

1. Node 2 deletes the row, and collects it without waiting for the others. Node 6 loses the row to that collection too.
2. Node 1, which has heard of neither, moves the row. Node 6 then salvages with node 1 as its source, and has the row alive again.
3. Nodes 4 and 5 update the row late. Node 0 drops the root and writes a true epitaph, and all but node 6 follow.
4. Node 6 keeps the root, and takes the epitaph back. The take-back reaches every node.
5. Node 0 gets the root and the first values again, at their old dots, and shows the row.

It is not [STORE-407](store-402-a-salvage-brought-back-a-collected-row.md) as that is described. The salvage itself writes no mark, and the salvaged node's syncs do not end it.

**Not traced.** We have not found why no live set makes node 6 drop the root, or whether the move and the late updates are needed. Step 5 is presumably a repair.
By reading, `delete_if_collected_here` in `store/src/gc/sieve.rs`, which would delete such a row anew, passes over one that has moved. No smaller case, real nodes or fix were tried.

**Test.** `a_collected_row_does_not_come_back_from_a_salvage_with_a_stale_copy` runs the seed, and is expected to fail. A change of the log's layout can send the seed down another path, so a pass alone proves no fix.
