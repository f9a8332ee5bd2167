# LEDGER-9: an undo passed over a row that had a new id

- **Found by:** an independent model-run check of clients' records. MERGE-13 is the same bug.
- **How it showed:** After an update and a delete were undone in turn, the deleted row kept the update. So did rows that a scope rule had inserted anew.
- **Cause:** Undo looked for the row only under the entry's id.
- **Fix:** The record of a restored row holds its new id, and undo follows those records and the successors. A restored row is compared by value. A restored sum that has other later changes in it is refused, since one may have been a set.
- **Test:** `undo_takes_back_an_update_after_the_undo_of_a_delete`, `undo_passes_over_a_row_that_an_undo_has_put_back`, `undo_passes_over_rows_that_were_given_scopes`.
- **Cost:** 16 bytes for each restored row. The records of 0.4.0 have no id, so its restored rows are not followed.
