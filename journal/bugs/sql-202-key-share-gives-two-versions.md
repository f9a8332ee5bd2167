# SQL-202: FOR KEY SHARE gave two versions of one row

**How it showed.** A query `FOR KEY SHARE` waited for a writer that had locked a row `FOR UPDATE` and changed no key. If a join gave that row twice, the first had the new values and the second the old ones, even if the new ones failed WHERE.
Around a subquery with `FOR UPDATE`, one row had its new numbers beside its old texts.

**Cause.** The fix of [SQL-171](sql-171-key-share-gives-a-newer-row.md) brought it. It gives the snapshot's version if the lock needs no wait, and the second request for a lock never does.

**Fix.** A transaction remembers the rows whose newer version it has taken. No older snapshot's version is given for those.

**Test.** The end of the script `queries/key_share_keeps_the_snapshots_row`.

**Cost.** A few bytes for each row that had changed when it was locked, until the transaction ends.
