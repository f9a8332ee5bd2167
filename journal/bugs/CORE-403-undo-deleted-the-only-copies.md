# CORE-403: an undo deleted the copies of rows that it could not put back

- **Found by:** an independent model-run test of the core.
- **How it showed:** A transaction moved rows out of a table that was then rebuilt. Its undo deleted the copies, put nothing back, and only warned. The undo of a rebuild emptied the table.
- **Cause:** Rows of a dropped table were skipped, and did not count against an exact undo. A mass delete had the same fault for rows that the depot had never had.
- **Fix:** A dropped table makes an undo fail with `55000`. A mass undo that leaves any row deleted, or may, keeps the inserted rows, but for those of a table that gets rows back.
- **Test:** `--case CORE-403`.
- **Cost:** An undo is refused even if the dropped table was only a log. After such a mass undo, a row can be both back and in its archive.
- **What is left:** By reading, if a mass delete refilled the same table, its undo still deletes the copy of a row that the depot never had. The warning names that row, and the copy is in the history.

**In 0.6.0** no undo is partial. That ends what was left, which was reproduced as LOSSES-3 ([exact-undo.md](../exact-undo.md)).
