# TARE-15: a `DELETE` clause of a `MERGE` makes its update's count pass for a total

- **Found by:** an independent model-run test of the fixes for totals, drops, the export and earlier views.
- **How it shows:** A `MERGE` sets `qty` to a value that was sent, and a trigger copies `NEW.qty` to another row. That fails with `0A000` if the statement also has a `DELETE` clause, even one that no row takes.
- **Cause:** `add_write` gives a delete's earlier values to `NEW`, for every table and all clauses.
- **Since:** 0.7.0 accepts it. It came with the fix of LEDGE-10.
- **Fix:** They count only if foreign keys lead from the table back to itself, since only then can the delete update other rows of it.
- **Test:** `--case TARE-15`.
- **What stays:** On such a table the statement is still refused, whatever the keys' actions are.
