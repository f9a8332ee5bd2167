# MERGE-8: making a table local changed which duplicate showed

- **Found by:** an independent model-run test of merges.
- **How it showed:** The second-inserted row took the place of the first. The undo of a delete of both did the same.
- **Cause:** Rows that are inserted anew all get one time, and their ids then decide.
- **Fix:** A hidden row gets a greater id than its twin. A delete's entry in the history has the time by which the row ranked, and undo inserts in that order.
- **Test:** `making_a_table_local_changes_which_duplicate_is_shown`, `undo_of_a_delete_hides_the_same_duplicates`.
- **Cost:** 11 bytes of history for each deleted row of such a table.
