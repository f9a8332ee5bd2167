# POINTS-3: writes failed after an imported partitioned table was renamed

**Found by** an independent model-run check against PostgreSQL 15 and 0.5.0, before the release.

**How it showed.** With a row trigger that reads `TG_TABLE_NAME`, writes failed with `42P01`.

**Cause.** After a rename a view keeps its table's old name as an alias. The search for the row's partition evaluated the view's bounds with the table's new name.

**Fix.** It takes the name from the view's own query.

**Tests.** `--case POINTS-3`.
