# CORE-141: undo brings a cut text back, unlisted

- **Found by:** an independent model-run test of FIELD-4's fix.
- **How it showed:** A late text that `left` had cut was listed. Its row was deleted, and the undo put back only the cut text. The whole is in the history.
- **Cause:** Undo wrote the value as it read, and did not ask whether it was late.
- **Fix:** A deleted row gets its late cell back, so it reads and is listed as before. A value that was deleted before the migration is not late, and is converted as asked.
- **What failed:** Such a value was first treated as one that does not fit. Once rounded numbers were listed too, the undo of a mass delete gave NULL for them, even in keys.
- **Test:** `--case CORE-141`.
- **Cost:** The undo of an update of such a value fails with `55000`. So does that of a delete if the value is large, or for a mass delete it warns.
