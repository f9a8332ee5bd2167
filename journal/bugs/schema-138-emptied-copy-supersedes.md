# SCHEMA-138: a copy that had been emptied superseded a migration's

**How it showed.** A depot copied a table, received an update, copied the table to a staging table with a key, emptied that, and dropped the original. The update was in no table, and was not listed.

**Cause.** A whole copy with an index supersedes one without ([SCHEMA-91](schema-91-drop-goes-by-the-last-copy.md)), for as long as its table is there.

**Fix.** It does not if that table has no committed rows at the DROP (`is_emptied` in `tables/src/database/transaction/copies.rs`).
[SCHEMA-160](schema-160-copy-that-goes-with-the-drop.md) added those that the dropping transaction removes.

**Test.** `emptied_copy_hides_what_a_migration_missed`. It cost nothing.

**What cannot be told.** A copy that has lost only some rows still stands, since a migration's new table is in use, and has rows deleted too.
