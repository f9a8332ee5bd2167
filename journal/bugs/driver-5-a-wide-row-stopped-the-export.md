# DRIVER-5: one wide row stopped the export

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A row with 400 short texts ended the export of all tables.

**Cause.** PostgreSQL cannot move short values out of a row, and a page has 8 kB.

**Fix.** Such a row goes to `siding_export.oversized_rows` as JSON, in the same round, and the export says so. Refusing the write would not do, since a merge can make such a row.

**Tests.** `--case DRIVER-5`.

**Cost.** A table with over 120 columns is copied in batches, each under a savepoint. That was not measured.
