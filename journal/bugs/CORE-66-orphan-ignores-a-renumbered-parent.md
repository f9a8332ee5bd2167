# CORE-66: a keyless orphan ignores a row that a depot renumbers to its key

- **Found by:** an independent model-run test of the latest fixes.
- **How it showed:** A depot's `UPDATE` gives the key of a deleted parent to a row of another scope. The orphan stays in its old scope, unlisted. After an `INSERT` of that key it moves.
- **Cause:** Not found.
- **Fix:** None yet.
- **Test:** `cases_sync_renumbered_parents.py`.
