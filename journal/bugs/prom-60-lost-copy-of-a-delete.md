# PROM-60: a depot's lost copy of a delete held tablets back

**How it showed.** In seed 1101 of `record.py`, a depot was alone with a tablet of regions 2 and 3, and was then restored. No client's transaction across scopes was lost. Yet the depots held
back four tablets for good, waiting for region 1, and one of them had 200 commits that no depot had. One `siding.release` let the work through.

The stored heads show that the lost depot's merges in region 3 needed a place in region 1 that only that depot ever had, and that the tablet's own merges had inherited the need.
Just before, the depot had deleted an asset that had once been in region 1. That the place was this delete's copy is inferred, and what made the merge forward it again is not known.

The case gets the same symptom from a delete that meets a tablet's move of the row. 737ac3f fails it too, and does not even deliver the delete.

**Cause.** A delete is copied to the row's old scopes, in its author's own lanes. `sources_of` (`store/src/crdt/location.rs`) could not tell those copies from the original, so a
merge that forwarded the delete again needed them all. The copy in a scope that the tablet lacks was lost with the depot.

**Fix.** The delete of a row that has moved names the scope where it was made. A copy of it, or of its erasures, needs only that place.

**Tests.** The case `lost_copy_of_a_delete_holds_tablet`, and `a_delete_that_is_forwarded_again_needs_only_its_original`.

**Cost.** Three bytes in the delete of a row that has moved. It is a change of format.

[SYNC-52](sync-52-twice-forwarded-update-holds-a-tablet.md) is the like for an update.
