# FIELD-11: a tablet could not delete no rows of a `down` table

- **Found by:** an independent model-run test with a Django application.
- **How it showed:** An ORM's cascade failed with `42501`.
- **Cause:** The statement was refused before it looked for rows.
- **Fix:** An `UPDATE` or `DELETE` is refused at its first row. On a `depots` table it still always is, since the tablet cannot tell that there are none.
- **Test:** `tablet_may_change_no_rows_of_a_table_that_only_comes_down`.
- **Cost:** None.

`tablets_only_read_a_table_in_the_mode_down` had demanded this bug, by `DELETE ... WHERE false`. It now deletes a row, and a reader who did not write the fix made that change.
