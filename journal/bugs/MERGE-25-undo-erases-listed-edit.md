# MERGE-25: the undo of an insert erased a listed edit

- **Found by:** an independent model-run test of merges.
- **How it showed:** The row and its `schema` entry were gone.
- **Cause:** Only the columns' present cells were looked at.
- **Fix:** A row with a late write in a retired cell counts as changed, and stays.
- **Test:** `undo_of_an_insert_deletes_a_row_whose_later_edit_is_listed`.
- **Cost:** None.
