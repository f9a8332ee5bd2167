# MERGE-3: a sum that was written back from a copy lost an addition

- **Found by:** an independent model-run test of merges.
- **How it showed:** A -30 merged between a copy and an `UPDATE` from it, in one transaction. It neither counted nor was listed.
- **Cause:** Only the column's own cell was watched, and not its tallies.
- **Fix:** The overwritten total is listed, as any other column's late value is. Failing with `40001` was the first idea, but the manual promises an entry. Taking the amount from the first snapshot would count an addition twice if the copy has it.
- **Test:** `sum_that_is_written_back_from_a_copy_loses_an_addition`.
- **Cost:** None.
