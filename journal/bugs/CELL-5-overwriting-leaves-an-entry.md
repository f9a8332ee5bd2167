# CELL-5: overwriting a late value of a rewritten column does not end its entry

- **Found by:** a lead of an independent model-run test of offline work beside migrations.
- **How it shows:** After a `USING` that cannot be repeated, a late value stays listed although the column has been updated since. The manual said that this ends the entry.
- **Cause:** The late value is in the column's former cell, which an update does not write.
- **Open, on purpose.** After such a `USING` the column still shows its converted earlier value, and nothing in the row hints at the late one. An operator who has read the entry and an application that has not send the same `UPDATE`. To end the entry for the first would erase a confirmed value that nobody has seen for the second, and a backfill would erase them all. A needless entry is the lesser bug, and `siding.dismiss` ends it. The manual now says so.
- **Test:** `--case CELL-5`, which is expected to fail.
