# CELL-2: a late child with a generated key ended under another parent

- **Found by:** a lead of an independent model-run test of offline work beside migrations.
- **How it showed:** After `USING id + 1` on the parent's key, the child pointed to what had been its neighbour, unlisted.
- **Cause:** Generated columns have no cell to fence, and were skipped.
- **Fix:** The columns that the key is computed from are fenced.
- **Test:** `--case CELL-2`.
- **Cost:** Each late write of such a column is listed, and the migration writes it in every row.
