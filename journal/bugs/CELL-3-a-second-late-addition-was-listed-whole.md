# CELL-3: a second node's late addition was listed with the part that an undo had brought back

- **Found by:** reading the code beside that of RECORD-1.
- **How it showed:** Two tablets added 4, and 1000 after the row's delete and undo. One entry had 1000, and the other 1004.
- **Cause:** The earlier addition is listed as a lost update, and only the other kind of entry took the restored part off.
- **Fix:** Both do.
- **Test:** `--case CELL-3`.
