# MERGE-24: the undo of a set was an addition

- **Found by:** an independent model-run test of merges.
- **How it showed:** An offline stocktake of 98 showed as 198.
- **Cause:** Undo wrote every sum as an addition.
- **Fix:** A set is taken back by a set.
- **Test:** `undo_of_a_set_counts_as_an_addition`.
- **Cost:** None.
