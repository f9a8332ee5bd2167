# DISK-5: each open transaction kept a copy of the database on disk

**Found by** an independent model-run test of disk faults.

**How it showed.** Beside twenty idle transactions that had inserted a row, a folder of 31 MB grew to 996 MB.

**Cause.** The check of a unique key kept its RocksDB iterator for the next check. An iterator pins every file of its time.

**Fix.** It is not kept. Dropping it at the end of each statement would have left the same hole for a stalled `COPY`. The case's folder now peaks at 147 MB. An open cursor over a large table pinned files in the same way. Between two batches its iterator now lies where writers close it (`rocks/parking.rs`).

**Tests.** `--case DISK-5`.

**Cost, and what is left.** A key that the cache cannot answer for costs a new iterator. A long scan makes its iterator anew after each ingestion, and after each 64 writes to the WAL. Neither cost was measured.

**An attempt at LEFT-18.** Ending deferred compaction when the disk is short of room was written, and taken out again because no case showed a need. A tablet that merged forty updates of all its 40,000 rows went from 3 to 18 MB on a disk of 60, and did not restart (2 runs).
