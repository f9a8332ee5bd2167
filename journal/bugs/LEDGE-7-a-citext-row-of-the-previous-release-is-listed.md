# LEDGE-7: a row that 0.7.0 accepted without `citext` on its path is listed

- **Found by:** an independent model-run test of the fixes for offline work beside migrations.
- **How it shows:** An upgraded depot makes a check with `citext` on its path. A client of a 0.7.0 tablet lacks that, and inserts a row that meets the check. Upgraded nodes list it. The same insert on an upgraded tablet is not listed.
- **Cause:** A row is now excused only by its writer's mark if the author had `citext`. 0.7.0 writes that mark only if the database's path has it.
- **Open.** A fleet of 0.7.0 lists nothing. It came with the fix of CLASH-5.
- **A fix that was undone:** `29ec1146` excused one writer's values if the check had come with its table. Rows that really broke such a check then went unlisted, and cost their table in a restore (TARE-3).
- **Test:** `--case LEDGE-7`, which is expected to fail.
