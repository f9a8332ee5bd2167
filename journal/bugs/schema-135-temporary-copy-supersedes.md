# SCHEMA-135: a temporary table superseded a migration's copy

**How it showed.** A session copied a table, received an update, copied the table again to a temporary one with a key, and dropped the original. The update was not listed, and went with the session.

**Cause.** The fix of [SCHEMA-91](schema-91-drop-goes-by-the-last-copy.md) brought it. Any whole copy with an index stood better than one without.

**Fix.** A temporary one does not (`standing` in `tables/src/database/transaction/copy_records.rs`).

**Test.** `temporary_copy_hides_what_a_migration_missed`. It cost nothing.
