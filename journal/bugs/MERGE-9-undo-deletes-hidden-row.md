# MERGE-9: an undo deleted another transaction's row

- **Found by:** an independent model-run test of merges.
- **How it showed:** Undoing a change of key deleted the row that it had hidden.
- **Cause:** An undo's writes deleted duplicates as a client's do.
- **Fix:** They delete none, so the hidden row shows.
- **Test:** `undo_of_a_change_of_key_deletes_the_row_that_it_had_set_aside`.
- **Cost:** None.
