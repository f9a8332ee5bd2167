# TARE-12: an update to the value that it shows leaves the entry of a row that a copy missed

- **Found by:** an independent model-run test of the fixes for totals, drops, the export and earlier views.
- **How it shows:** The copy has a default, which happens to be right for a late row. To run the backfill again for that row leaves its entry. `siding.dismiss` is the way out.
- **Cause:** It seems that an update to the shown value writes no cell, and the row is listed for having none.
- **Open.** 0.7.0 never lists the row. It came with the fix of CELL-6.
- **Test:** `--case TARE-12`, which is expected to fail.
