# STORE-7: a compaction that met a bad block during the start locked an offline tablet out

**How it showed.** A tablet with one bad block, which its start did not need, refused logins until it had a peer.

**Cause.** A compaction ran into the block, so RocksDB refused the start's own writes. Any start that failed for damage set the database aside.

**Fix.** Only a start that fails with compaction already off does so. Any other is made again.

**Test.** `compaction_at_start_condemns_offline_tablet`.

**Cost.** One more restart before a database that really cannot start is set aside.
