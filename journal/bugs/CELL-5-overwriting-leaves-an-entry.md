# CELL-5: overwriting a late value of a rewritten column does not end its entry

- **Found by:** a lead of an independent model-run test of offline work beside migrations.
- **How it shows:** After a `USING` that cannot be repeated, a late value stays listed although the column has been updated since. The manual says that this ends the entry.
- **Cause:** The late value is in the column's former cell, which an update does not write.
- **Open.** `siding.dismiss` ends it. No fix was tried. To erase the former cell at every update would take a value that no query has shown to that writer.
- **Test:** `--case CELL-5`, which is expected to fail.
