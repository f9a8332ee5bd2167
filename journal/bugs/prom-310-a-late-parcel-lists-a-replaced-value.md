# PROM-310: a late copy of an urgent transaction lists a value that was replaced

**How it showed.** Seed 9 of the urgent simulation took a new path when relays changed their order. It ended with a value in `siding.lost_updates` that another node had seen and replaced.

**Cause.** Once a mark is dropped, a node knows an ended edit only by having had its dot and lacking it. An urgent transaction is reissued at new dots. So its copy was news to a node that had had the original,
ended it and dropped the mark. That node stored the copy, and then no longer lacked the edit when repair brought the original.

**A wrong guess.** From the trace alone we took it for the reverse: a copy that is ended, and whose original comes after the mark has gone. Printing the row on every node showed otherwise. But a test of that guess failed too, and that is PROM-311.

**Fix.** An edit at a reissuer's dot also counts as had if its author's head covers its version (`Sieve::has_had_edit`). That does not hold for a row that has moved, whose original may be in another scope.
Such a row can list too much, as `crdt/src/marks.rs` says.

**Test.** `a_late_parcel_lists_its_value_only_if_that_was_not_replaced_before_marks_were_dropped`, which fails without the fix.

**The rest, reproduced** by a model-run test on real nodes. It takes a depot that is away for a month with the parcel, and no other fault. `late_parcel_lists_a_replaced_value_of_a_moved_row` is expected to fail, and passes if the row never moved. No fix was tried.

**Fixed in 0.6.0.** Since SYNC-321 an edit says which scope it was written in. So a moved row's reissued edit is judged by its author's head too, if it lies in that scope.
The test of the first fix now also runs with a row that has moved, and the case passes.

**The rest, in 0.7.0.** The simulation had excused any row that had moved while marks were dropped. Without that excuse there were two forms.

- A node that has missed a mark moves the row, and its copy of the value has a new dot. Repair mended that already, but only while the mover stayed in reach. A full depot now erases such a copy
  if its heads cover the edit in the scope where it was written, and it has no trace of it (`erasures_of_moved`). A tablet does not, since it may lack the scope that the copy was made from.
- A mark comes after its row has dropped those of that age, and the value that it ends also lies in a scope that the row has left. That brought the value back for good, in seeds 21 and 981.
  Whoever would drop such a mark now writes it anew (`marks_of_values_left_behind`). We had expected only the first form.

The tests are `a_move_by_a_node_that_has_missed_a_dropped_mark_lists_only_what_was_not_replaced` and `every_lost_value_is_listed_and_no_other`.
