# CORE-66: a keyless orphan ignores a row that a depot renumbers to its key

- **Found by:** an independent model-run test of the latest fixes.
- **How it showed:** A depot's `UPDATE` gives the key of a deleted parent to a row of another scope. The orphan stays in its old scope, unlisted. After an `INSERT` of that key it moves.
- **Cause:** The upkeep leaves a child alone if it was written under another row than the one that has its key, since its foreign key lists it. With no foreign key nothing does.
- **Fix:** Such a child follows its key, as after an insert.
- **Test:** `keyless_orphan_follows_a_row_that_is_renumbered_to_its_key`.
- **Cost:** None known.
