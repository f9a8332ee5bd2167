# STORE-408 (open): a late update is erased after a salvage marks its row as rootless

**How it shows.** Seeds 43480757 and 43480723 of `a_salvage_leaves_no_deleted_row_alive` fail with "listed and lost": a value is lost and not listed. Both fail the same way at `91728d2f`.
The check is right, since the row's delete never saw that update. The loss lasts. Every node that holds the row ends with the update erased, although each had it before. The row stays deleted.

**The trace** of 43480757, with `SIDING_ROW=013bbcaf`:

1. Node 6 deletes the row. Without having seen that, node 1 writes columns 16 and 17, and node 4 moves the row. All nodes keep node 1's values as late writes. None collects the row.
2. Node 6 salvages alone, and announces cells of the row again. That does no harm.
3. It salvages alone once more. Now the row has a `ROOTLESS` cell in both scopes, although it has both roots. Nothing takes those back.
4. In the step in which node 3, a tablet, gets that mark, it erases node 1's values. Every other node follows.

In 43480723 (`SIDING_ROW=0bab82cc`) the row has moved three times, node 6's salvage alone writes the marks, and node 5 erases column 18 of transaction 66 as it gets one.

**Not traced.** The mark looks like that of [STORE-407](store-402-a-salvage-brought-back-a-collected-row.md), so one fix may end both. But we have not found the code that writes it here, or the rule that erases the update.
So it is not proved that the mark causes the erasure. No smaller case, real nodes or fix were tried.

**Test.** `a_salvage_does_not_erase_the_late_update_of_a_moved_row` runs 43480757, and is expected to fail. A change of the log's layout can send the seed down another path, so a pass alone proves no fix.
