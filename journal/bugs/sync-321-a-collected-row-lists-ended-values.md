# SYNC-321: a moved row that was collected lists ended values

Open.

**How it shows.** A row is deleted and collected while a node that the collection did not wait for moves it, or writes it in another scope. Then:

- `siding.lost_updates` lists a value that somebody had seen and replaced or deleted, until it is dismissed;
- a tablet that holds one of the row's scopes can list more than its depot;
- a beaten value that the delete saw can stay on disk, although nothing lists it.

No run has left a lost value out of the depot's list, or shown the row.

**Cause.** The marks and erasures that ended the value are collected with the row. A move's copy of the value is at a new place, so it outlives them. An epitaph has digests only of what its author still had.
And a collected row may have no location, so later marks are not forwarded between its scopes.

**A cure** would put the row's marks into its epitaph, and forward marks to all fragments of a row without a location. That was not tried. It would not help where every node has collected the delete that saw the value.

**Tests.** `a_moved_row_that_was_collected_lists_no_ended_value`, `an_old_disks_move_of_a_collected_row_lists_no_replaced_value` and `a_tablet_lists_what_its_depot_does_of_a_collected_row` are expected to fail.
The first two are seeds 944 and 230367 of `rows_that_have_moved_stay_deleted_…`, which excuses one transaction's extra entries in each, and checks all else.

Seed 24 of `large_values_come_with_…` and of `halves_that_different_nodes_…` showed it at a979ad43, with no restored disk. They pass only because the fix of SYNC-320 has changed their runs.
