# CELL-6: a late row has NULL, unlisted, after a column that it did not write is copied and dropped

- **Found by:** the random run of twins in `cases_schema_random_values.py`, with seed 4.
- **How it shows:** A migration copies a generated column with an `UPDATE` and drops it, or does so with a column that it has just added with a default. A late row has NULL in the copy, and no entry.
- **Cause:** No `UPDATE` reaches a late row. Such a row is listed for its cell in the dropped column, and this one has none.
- **Open.** No fix was tried. A deleted row has the same gap, which [undo closes](../values-without-cells.md) by the time at which the depot applied the delete. A list must follow from the row alone, and a row does not say whether the drop saw it.
- **Test:** `--case CELL-6`, which is expected to fail. The random run leaves these steps out.
