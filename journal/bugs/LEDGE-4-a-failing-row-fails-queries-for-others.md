# LEDGE-4: a failing row fails a query that excludes it by a later key of the index

- **Found by:** an independent model-run test of the fixes for offline work beside migrations.
- **How it shows:** Site 1 has a late row for which `gauge::int` fails. With an index on `((gauge::int), site)`, `WHERE site = 2 AND gauge::int = 102` fails with that row's error. It works with no index. An `OR` whose other branch finds the row, or a join that leaves it out, can fail in the same way.
- **Cause:** `pass_unreadable_rows` tests only the conditions that are left for the filter, and the index has met both.
- **Fix:** A failing row is passed over if a part of its key that does not fail lies outside the range. Where an `OR` is read from several indexes, the row is handed to the filter, which decides as it would with no index. The bug came with the fix of CLASH-1.
- **Not changed:** Whether a join drops the row before its expression is evaluated depends on the plan, with or without an index, as in PostgreSQL. So it does for an `OR` whose branches are all read from the failing index, whose order may be relied on.
- **Test:** `--case LEDGE-4`.
