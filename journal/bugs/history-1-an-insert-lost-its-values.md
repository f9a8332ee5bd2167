# HISTORY-1: an insert's entry lost the values of a row that had got a new id

- **Found by:** `rows_that_get_new_ids_leave_no_entry`, on a machine so loaded that a collection fell within the case.
- **How it showed:** a row was updated, and then got its first scope. Once its old id was collected, its insert in `siding.history` had only the columns that the update had replaced.
- **Cause:** an insert's values are read from the row. If that was gone and any entry had replaced a value, the row was taken to be deleted, and its new id was not looked for.
- **Fix:** only a delete's entry spares that search.
- **Test:** `--case HISTORY-1`.
