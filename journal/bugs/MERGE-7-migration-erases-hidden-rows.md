# MERGE-7: a migration erased what was set aside

- **Found by:** an independent model-run test of merges.
- **How it showed:** A copy and drop of a column, or a copy, TRUNCATE and refill, erased a hidden row's values.
- **Cause:** Statements pass hidden rows by, and only DROP TABLE spared them.
- **Fix:** A column's drop spares them too, if the transaction has used the table. A refill deletes the row without
  erasing its values, so they stay listed. Left alive, it would hide its twin's copy.
- **Test:** `copy_and_drop_of_a_column_erases_the_values_that_are_set_aside`,
  `refill_of_a_table_erases_the_rows_that_are_set_aside`.
- **Cost:** More entries to dismiss.
