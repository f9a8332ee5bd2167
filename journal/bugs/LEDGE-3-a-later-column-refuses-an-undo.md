# LEDGE-3: a column that came and went after a delete refuses its undo

- **Found by:** an independent model-run test of the fixes for offline work beside migrations.
- **How it shows:** After a delete, a column with a default is added and dropped, and any other is added. `siding.undo` fails with `55000`, although the row never had that column. It does so too if a generated column is dropped and added with another expression.
- **Cause:** `replaced_columns` takes a column to have been there if it was dropped after the delete, whenever it was added.
- **Fix:** A column that was added after the delete counts only if a younger one was there before its drop, and so can be its copy. The first try passed over every such column, and the random run then got a row back with NULL. A generated column that is defined anew still refuses the undo. 0.7.0 undoes the delete. It came with the fix of CLASH-3.
- **Test:** `--case LEDGE-3`.
