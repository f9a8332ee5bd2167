# LEDGE-4: a failing row fails a query that excludes it by a later key of the index

- **Found by:** an independent model-run test of the fixes for offline work beside migrations.
- **How it shows:** Site 1 has a late row for which `gauge::int` fails. With an index on `((gauge::int), site)`, `WHERE site = 2 AND gauge::int = 102` fails with that row's error. It works with no index. An `OR` whose other branch finds the row, or a join that leaves it out, can fail in the same way.
- **Cause:** `pass_unreadable_rows` tests only the conditions that are left for the filter, and the index has met both.
- **Open.** 0.7.0 answers. It came with the fix of CLASH-1.
- **Test:** `--case LEDGE-4`, which is expected to fail.
