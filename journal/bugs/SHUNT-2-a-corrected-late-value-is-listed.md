# SHUNT-2: a late value that a mate has corrected is listed as lost

- **Found by:** a model-run check that makes the same writes to two tables, of which only one gets a scope rule. Seeds 7 and 18 of the first 24 differed.
- **How it shows:** A restored tablet overwrites or deletes what another has written late. If a depot has forwarded that first, it stays in `siding.lost_updates` or `siding.conflicts`. Nothing is lost.
- **Cause:** Ending the old row's entry, the depot writes its own mark of that edit. It is later than the corrector's, and takes its place, so the claim's hash finds nothing.
- **A fix that failed:** Leaving the version out of a mark's hash passed the case. But seed 3 of the comparison then lost a restored depot's late value, with no entry, in 4 of 9 runs, against none of 27 without it.
  So some node probably claims a mark of an edit that lives, perhaps the one that it has written itself to list that edit among the depots. That was not traced, and the fix was taken out.
- **Fix:** The claim [names the edits that its author has ended](../accounts.md), and the depot writes marks for those. The lost value of the first attempt was not traced, and did not come back.
- **Test:** `--case SHUNT-2`. The comparison, which now allows no entry too many, is `random_late_writes_merge_as_if_the_row_had_stayed`.
