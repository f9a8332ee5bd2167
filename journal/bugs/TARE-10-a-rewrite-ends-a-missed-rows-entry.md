# TARE-10: a rewrite ends the entry of a row that a copy missed

- **Found by:** an independent model-run test of the fixes for totals, drops, the export and earlier views.
- **How it shows:** A late row is listed because the copy of a generated column missed it. `ALTER copy TYPE bigint USING copy * qty` ends the entry, and the row still has NULL.
- **Cause:** From reading: `convert_rows` takes the missing cell for a NULL, and writes one.
- **Open.** 0.7.0 never lists the row. The fix of CELL-6 does not cover it.
- **Test:** `--case TARE-10`, which is expected to fail.
