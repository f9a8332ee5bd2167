# LEDGE-7: a row that 0.7.0 accepted without `citext` on its path is listed

- **Found by:** an independent model-run test of the fixes for offline work beside migrations.
- **How it shows:** An upgraded depot makes a check with `citext` on its path. A client of a 0.7.0 tablet lacks that, and inserts a row that meets the check. Upgraded nodes list it. The same insert on an upgraded tablet is not listed.
- **Cause:** A row is now excused only by its writer's mark if the author had `citext`. 0.7.0 writes that mark only if the database's path has it.
- **Fix:** If a check came with its table, every writer has held its row to it. So values of one writer are listed only if they break it both with and without `citext`. The bug came with the fix of CLASH-5.
- **What is left:** For a check that was added later, a row of 0.7.0 that met it without `citext` has the same cells as one that was written before the check arrived. The second must be listed (CLASH-5), so both are.
- **Test:** `--case LEDGE-7`.
