# LEDGER-7: a row that was inserted and moved offline had no history

- **Found by:** an independent model-run check of clients' records.
- **How it showed:** The depot showed neither the insert nor the move.
- **Cause:** The recorder judged by the move's copy of the root, and took the row for a successor.
- **Fix:** It goes by the root in the scope of the insert.
- **Test:** `history_has_a_row_that_was_inserted_and_moved_offline`.
- **Cost:** None.
