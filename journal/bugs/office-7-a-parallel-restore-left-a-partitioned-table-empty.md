# OFFICE-7: a parallel restore left a partitioned table empty

Found by an independent model-run test that moved a Django application to Siding.

**How it showed.** `pg_restore --jobs` says `TRUNCATE ONLY`, which an imported partitioned table refused.

**Cause.** `ONLY` was excused only for a dump.

**Fix.** A restore's `TRUNCATE` ignores it. Other statements do not, since the import has a restore's settings and must refuse a view that reads `ONLY`.

**Tests.** `parallel_pg_restore_fills_a_table_that_was_imported_with_partitions`.
