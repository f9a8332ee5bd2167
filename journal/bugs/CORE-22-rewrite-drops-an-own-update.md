# CORE-22: a rewrite dropped its transaction's update of a row that a peer had deleted

- **Found by:** an independent model-run test of LEDGER-1's fix, which caused it.
- **How it showed:** The update was in no list.
- **Cause:** The rewrite no longer saw the row, and the commit left out the change of the retired cell.
- **Fix:** The rewrite fails with `40001`.
- **Test:** `own_update_of_a_deleted_row_is_listed_after_a_rewrite_of_its_column`.
- **Cost:** A retry.
