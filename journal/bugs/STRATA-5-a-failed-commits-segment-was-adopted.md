# STRATA-5: a failed commit's segment was adopted by a salvage

**Found by** an independent model-run test of the store's segments.

**How it showed.** A large commit got `58030`, and the node went on. After later damage to the log, the commit's updates showed without its deletes. `VACUUM FULL` also left values in that file.

**Cause.** The file kept its lasting name, since the failed write might be on disk. A salvage without the list takes such a name, and any later change, as proof that the file was listed.

**Fix.** No write follows a failed one until that one's files have their first names again, on disk (`segments/failed.rs`). They are deleted once RocksDB has taken a later write, which shows that the failed one left no trace. A file whose write found the disk full had the same window until its last reader let go, and now loses its name at once.

**Tests.** `--case STRATA-5`.

**Cost.** One `fsync` of the directory before each write that follows a failed large one, until one succeeds.
