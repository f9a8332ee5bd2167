# STORE-3: one failed fsync during a large commit wrecked a sound database

**How it showed.** The commit got `58030` and the node restarted, found itself damaged, and refused logins until a peer supplied a whole copy.

**Cause.** The fsync was that of the list of files. RocksDB deleted the files that it was ingesting, although the list named them.

**Fix.** A start cuts such an edit off the list: one that lies beyond the watermark, so was never acknowledged, and that ingests files which are missing.
A stop no longer raises the watermark after a failed write.

**Tests.** `failed_fsync_of_ingest_wrecks_database`, and the sweep `a_fault_at_each_file_call_of_a_merge`.

**Cost.** None.
