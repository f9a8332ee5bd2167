# CELL-6: a late row has NULL, unlisted, after a column that it did not write is copied and dropped

- **Found by:** the random run of twins in `cases_schema_random_values.py`, with seed 4.
- **How it shows:** A migration copies a generated column with an `UPDATE` and drops it, or does so with a column that it has just added with a default. A late row has NULL in the copy, and no entry.
- **Cause:** No `UPDATE` reaches a late row. Such a row is listed for its cell in the dropped column, and this one has none.
- **Fix:** Every insert writes a cell for a column that was added, even for NULL. So a row with no cell in the copy comes from a node that did not know it. The drop marks the copy's definition, gives a cell to each row that was not late, and from then on a row without one is listed. Nodes of 0.7.0 pass over the mark.
- **Not chosen:** A fence on the inputs, or a rewrite of the copy, which 0.7.0 would follow. Where a column is filled weeks before the old one is dropped, either would list every late write of those columns, and a rewrite would also hide it.
- **Cost:** Such a drop writes the rows that its `UPDATE` left out, and each node derives that table again.
- **What is left:** A node that knew the new column, and not the `UPDATE`, writes a NULL that nothing tells from one that was meant. So it does for a copy that is as old as its table. That is the gap of every backfill, and the first cannot arise if the column is added and filled in one transaction. A late update of a generated column's input leaves the copy as it was, as with any backfill.
- **Test:** `--case CELL-6`, of which one is expected to fail. The random run leaves these steps out.
