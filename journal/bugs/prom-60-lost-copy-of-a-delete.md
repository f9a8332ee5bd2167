# PROM-60: a depot's lost copy of a delete holds tablets back (open)

**How it showed.** In seed 1101 of `record.py`, a depot was alone with a tablet of regions 2 and 3, and was then restored. No client's transaction across scopes was lost. Yet the depots held
back four tablets for good, waiting for region 1, and one of them had 200 commits that no depot had. One `siding.release` let the work through.

The stored heads show that the lost depot's merges in region 3 needed a place in region 1 that only that depot ever had, and that the tablet's own merges had inherited the need.
Just before, the depot had deleted an asset that had once been in region 1. That the place was this delete's copy is inferred, and what made the merge forward it again is not known.

The case gets the same symptom from a delete that meets a tablet's move of the row. 737ac3f fails it too, and does not even deliver the delete.

**Cause**, from reading the code. A delete is copied to the row's old scopes, in its author's own lanes. `sources_of` (`store/src/crdt/location.rs`) cannot tell those copies from the original, so a
merge that forwards the delete again needs them all. The copy in a scope that the tablet lacks is lost with the depot.

**To try.** Mark a commit's own copies, and need only the original. PROM-4 removed the like need from the commit itself.

**Test.** The case `lost_copy_of_a_delete_holds_tablet`, with the control `control_lost_delete_of_a_row_that_had_not_moved`.
