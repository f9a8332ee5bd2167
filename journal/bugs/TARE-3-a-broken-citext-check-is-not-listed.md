# TARE-3: a row that breaks a `citext` check is not listed, and costs its table in a restore

- **Found by:** an independent model-run test of the fixes for totals, drops, the export and earlier views.
- **How it shows:** A check came with its table, and compares `citext` in a function. A late row breaks it after the function was replaced, or after a conversion. Or a merged row breaks it, and an update that does not mend it gives all its inputs one author. Nothing is listed, although every session had `citext` on its path. The restore of a dump then fails for that row, and leaves the table empty.
- **Cause:** `was_met_without_citext` takes one author of a check that `is_known_to_all` for proof that the row has met it.
- **Fix:** That fix is undone. 0.7.0 lists these rows and restores them. It came with the fix of LEDGE-7.
- **Test:** `--case TARE-3`.
