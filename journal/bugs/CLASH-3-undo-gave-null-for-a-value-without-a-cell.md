# CLASH-3: an undo put a row back with NULL for a default or a generated value

- **Found by:** an independent model-run test of offline work beside migrations.
- **How it showed:** After `DROP EXPRESSION`, a `USING` that reads another column, or a copy and drop of the column, the undo of an earlier delete succeeded with NULL.
- **Cause:** The tests for a lost value looked only at the cells in the history's entry.
- **Fix:** A deleted row with no cell is a shortfall if a rewrite left no value for such rows, or if a replaced column had one: [values without cells](../values-without-cells.md).
- **Test:** `--case CLASH-3`.
- **Cost:** Such an undo is refused, and `undelete` warns.
- **What is left:** `old_data` in the history still lacks such a value.
