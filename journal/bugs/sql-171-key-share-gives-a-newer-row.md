# SQL-171: FOR KEY SHARE gave a newer row than the snapshot's

**How it showed.** In READ COMMITTED, a cursor `FOR KEY SHARE` gave an update that was committed after it was declared and touched no key, or left out the row if that failed its WHERE. PostgreSQL gives the snapshot's version.

**Cause.** Every change of a locked row was followed, whatever the lock's strength.

**Fix.** FOR KEY SHARE keeps the snapshot's version if the keys are the same, as it did in REPEATABLE READ. If it had to wait, the writer had locked the key, and the new version is given.

**Test.** The script `queries/key_share_keeps_the_snapshots_row`.

**Second fix.** A row does not record its writer's lock. If that took `FOR UPDATE`, changed no key and committed before the reader came to the row, Siding gave the snapshot's version and PostgreSQL the new one.
That was called harmless, but an application can use the two modes as a lock for readers and writers, and its reader then got old values. The node now remembers the last 10,000 rows that committed transactions held so (`database/past_locks.rs`).
`--case SQL-171` compares six kinds of writer with PostgreSQL.

**Cost.** A reader gets the newer version, where PostgreSQL gives the snapshot's, if the list has overflowed since its snapshot, or if one transaction held the row and another wrote it. Any stronger lock gives that too.
