# MERGE-28: an undo took back a later write of the same value

- **Found by:** an independent model-run test of the core, as a lead.
- **How it showed:** A rail was 'cracked', 'mended' and 'cracked' again, and then deleted and restored. Undoing the first update made it 'sound'.
- **Cause:** A restored row's cells are all the undo's, so only the values were compared.
- **Fix:** For such a row the undo reads its history, and leaves a column that a later transaction has changed, unless that was undone.
- **Test:** `undo_spares_an_equal_value_that_was_written_later_in_a_restored_row`. The model of `cases_undo_random.py` had the same mistake, and now has this rule. A second model agreed to that.
- **What failed:** With one search for each row, a test of 50,000 rows had not ended after several minutes.
- **Cost:** One more search of the history, if an earlier undo has written any of the rows.
