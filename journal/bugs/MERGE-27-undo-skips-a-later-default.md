# MERGE-27: a restored row had NULL for a later volatile default

- **Found by:** an independent model-run test of merges, as a lead.
- **How it showed:** After `ADD code uuid DEFAULT gen_random_uuid()`, the undo of an earlier delete gave NULL, unlisted. A later `serial` failed it with `23502`.
- **Cause:** Depots fill such a column only in rows that a merge brings.
- **Fix:** The undo evaluates the default in the same way. If that fails, it names the row.
- **Test:** `restored_row_gets_the_volatile_defaults_of_later_columns`.
- **Cost:** One evaluation for each such value. That was not timed.
