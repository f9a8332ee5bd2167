# SCHEMA-130: a lock by key hid what an export had missed

**How it showed.** A transaction exported a table, a tablet's write arrived, and the transaction ran `DELETE ... WHERE id IN (SELECT id ... FOR UPDATE SKIP LOCKED)`. The write was erased and not listed.
Under `LOCK TABLE` it had been listed until the last fix of [SCHEMA-28](schema-28-copy-and-delete-destroyed-merged-rows.md).

**Cause.** A row counted as seen up to its first `FOR UPDATE`, whatever that read.

**Fix.** It does so only if the lock reads every column that has changed, or all that the transaction's queries have shown (`keep_as_seen` in `tables/src/database/transaction/merges.rs`).

**Test.** `lock_by_key_hides_what_an_export_missed`.

**Cost.** A lock that reads less than an earlier query looks each row up once more.
