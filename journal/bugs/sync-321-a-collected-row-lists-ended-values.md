# SYNC-321: a moved row that was collected lists ended values

**How it shows.** A row is deleted and collected while a node that the collection did not wait for moves it, or writes it in another scope. Then:

- `siding.lost_updates` lists a value that somebody had seen and replaced or deleted, until it is dismissed;
- a tablet that holds one of the row's scopes can list more than its depot;
- a beaten value that the delete saw can stay on disk, although nothing lists it.

No run has left a lost value out of the depot's list, or shown the row.

**Cause.** The marks and erasures that ended the value are collected with the row. A move's copy of the value is at a new place, so it outlives them. An epitaph has digests only of what its author still had.
And a collected row may have no location, so later marks are not forwarded between its scopes.

**Options.**

| | |
| --- | --- |
| Put the row's marks into its epitaph. | The old disk never had the mark, and its folder may be lost before it writes an epitaph at all. In seed 944 the only epitaph was empty. |
| Judge copies by a depot's record of collected rows. | It expires, is in no backup, and a depot that learns of the collection by a live set has none. |
| Take an edit for ended if it lies only at other writers' dots. | A settled or salvaged edit lies so too, and would vanish from the list. |
| **Have each edit say whether it was written in its row's first scope.** | Chosen. It is one bit beside the role, and costs no byte. |

**Fix** (`store/src/write/leftovers.rs`). An edit that nothing has ended keeps its fragment from being collected. So if a head covers an edit in the scope where it was written, and the collected scope lacks it, it was ended.
Its copies are erased, or added to the epitaph if the row has no delete, since an epitaph can be taken back. Each other scope of a row has a signed move and is never collected, so its marks stay.

Between the fragments of a row without a location, whatever one of them knows to be ended is erased in all. A value that wins in its fragment and loses in another gets an erased cell above it, so a tablet lists it under the same kind as its depot.

**What the check had wrong.** Of the first 150 seeds of `rows_that_have_moved_stay_deleted_…`, 6 failed without the excuses. Seed 10 was not a tablet that listed more than its depot. The value lay in two scopes, both nodes
listed it, and the check counted it for one scope alone. It now counts a value for each scope that has a copy.

**What no node can know.** R moves from A to B, where Ann writes v. R moves back. In one history a node of both scopes copies v to A, and a tablet of A deletes R. In the other, the tablet deletes R just before that copy.
The tablet collects R. The node of both scopes is restored to before its copy, and nobody else had it. Every node is left with v in B and nothing of R in A. Heads say how far a writer has got, and not which rows it wrote.
v was ended in the first history and is lost in the second, so it is listed. That takes a collection which did not wait for B's side to be told.

**Rows that 0.3.0 moved out of an unscoped table** are collected in every scope, so one bit was not enough. No seed met that, and `an_old_disks_move_of_a_row_that_was_once_unscoped_lists_only_what_was_lost` does.
An edit that is away now has a 16-bit tag of its scope, for two bytes on disk. A whole id would have pushed every cell in memory past two cache lines. The tag only picks among the scopes that the row has visited, and if two of those share it, neither is judged.

**A dismissed value of a key came back** in seed 690 of `collecting_tombstones_…`. The depot had collected the dismissal, and its record of last writes passed over every key column, since a late node announces keys again. It now judges an edit of a key that is at its author's own dot.

**Tests.** `a_moved_row_that_was_collected_lists_no_ended_value`, `an_old_disks_move_of_a_collected_row_lists_no_replaced_value` and `a_tablet_lists_what_its_depot_does_of_a_collected_row`. The ledger has no excuse for collected rows.
