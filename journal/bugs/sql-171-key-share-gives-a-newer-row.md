# SQL-171: FOR KEY SHARE gave a newer row than the snapshot's

**How it showed.** In READ COMMITTED, a cursor `FOR KEY SHARE` gave an update that was committed after it was declared and touched no key, or left out the row if that failed its WHERE. PostgreSQL gives the snapshot's version.

**Cause.** Every change of a locked row was followed, whatever the lock's strength.

**Fix.** FOR KEY SHARE keeps the snapshot's version if the keys are the same, as it did in REPEATABLE READ. If it had to wait, the writer had locked the key, and the new version is given.

**Test.** The script `queries/key_share_keeps_the_snapshots_row`.

**Cost.** A row does not record its writer's lock. If that took `FOR UPDATE`, changed no key and committed before the reader came to the row, Siding gives the snapshot's version and PostgreSQL the new one.
