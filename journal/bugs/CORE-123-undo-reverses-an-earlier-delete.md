# CORE-123: an undo also reversed an earlier delete of the same row

- **Found by:** an independent model-run test of [CORE-108](CORE-108-delete-arrives-after-an-undo.md)'s fix.
- **How it showed:** A tablet deleted a row offline. A depot then deleted all rows, and undid that. The tablet's row was back, and not listed.
- **Cause:** A row has one cell for its delete, so the merge dropped the earlier without a trace. Undo also ignored an earlier delete that its history did have.
- **Fix:** The merge keeps the two latest deletes: the loser becomes the cell `BEATEN_DELETE`, at its own dot. Keeping the two greatest is still a join. The history records both. A row that an undo puts back is listed if any other delete of it stands, whenever that arrives.
- **Not chosen:** A cell for each deleter would make every delete larger. To notice the loser only at the depot fails if the tablet hears of the winner first.
- **Test:** `--case CORE-123`.
- **Cost:** An empty cell in the tombstone of a row that two nodes delete. If such a row also has a listed update, and one node merged both deletes before its upgrade, reconciliation has to bring it that cell. That was tried with four nodes of 0.4.0: each link was repaired once, with a warning in the log, and three restarts brought no more.
