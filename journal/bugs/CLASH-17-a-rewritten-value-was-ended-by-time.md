# CLASH-17: a rewritten value was in no list after an unaware update and delete

- **Found by:** an independent model-run test of offline work beside migrations.
- **How it showed:** Bob's synced value was converted by a rewrite. Ann, who had not seen it, updated the column and deleted the row. No list had it.
- **Cause:** A rewritten value has no edit, so `is_superseded` ended it by time.
- **Fix:** The edit stays, erased, in the cell that the value came from, until a writer that has seen it ends it. While it stands, the value is listed.
- **Test:** `--case CLASH-17`.
- **Not chosen:** To list every rewritten update would also list those that the deleter had seen.
