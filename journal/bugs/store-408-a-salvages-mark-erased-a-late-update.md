# STORE-408 (DESIGN-1): a late update was erased after a salvage marked its row as rootless

**Found by** the simulation. A model-run review of the design found the cause, and showed it on real nodes.

**How it showed.** Seeds 43480757 and 43480723 of `a_salvage_leaves_no_deleted_row_alive` fail with "listed and lost": a value is lost and not listed. Both fail the same way at `91728d2f`.
The check is right, since the row's delete never saw that update. The loss lasts. Every node that holds the row ends with the update erased, although each had it before. The row stays deleted.

**The trace** of 43480757, with `SIDING_ROW=013bbcaf`:

1. Node 6 deletes the row. Without having seen that, node 1 writes columns 16 and 17, and node 4 moves the row. All nodes keep node 1's values as late writes. None collects the row.
2. Node 6 salvages alone, and announces cells of the row again. That does no harm.
3. It salvages alone once more. Now the row has a `ROOTLESS` cell in both scopes, although it has both roots. Nothing takes those back.
4. In the step in which node 3, a tablet, gets that mark, it erases node 1's values. Every other node follows.

In 43480723 (`SIDING_ROW=0bab82cc`) the row has moved three times, node 6's salvage alone writes the marks, and node 5 erases column 18 of transaction 66 as it gets one.

**Cause.** A salvage can keep a move and take the insert's lane back. It merges the kept cells first, and in between forwarding found no root and inferred a mark. That named every value that was there only as a copy,
the late update included. The root then came together with the delete, and a deleted row's mark is never taken back. A tablet without the row's first scope believed it, and erased the update.

**Fix.** No mark is inferred outside a horizon, and an inferred mark never erases. One that 0.7.0 has written is replaced as soon as its row is merged. See [witnesses](../witnesses.md).

**Tests.** `salvage_keeps_the_listed_late_update_of_a_moved_row`, `an_earlier_releases_mark_neither_erases_nor_hides_a_late_update`, and both seeds. The seeds take other paths now that their runs have no compaction, so they prove nothing by themselves.

**What is left.** A tablet of 0.7.0 still erases the update if it gets such a mark from another node of 0.7.0.
