# CORE-237: one private row made a trigger's inserts private

- **Found by:** an independent model-run test of the fixes of undo and sums.
- **How it showed:** A depot's insert of constants with a NULL scope failed with `42501`. And a private row that was given a scope went to every node when that was undone (CORE-238).
- **Cause:** Every trigger's row counted as private, even a new one. The row was kept private only through changes of rule.
- **Fix:** Only a row with an `OLD` can be one that is kept private. No write moves such a row to every node.
- **Test:** `--case CORE-237`.
- **Cost:** A row that was once kept private stays in a scope when its key is set to NULL, until its table has a mode.
