# DISK-5: each open transaction kept a copy of the database on disk

**Found by** an independent model-run test of disk faults.

**How it showed.** Beside twenty idle transactions that had inserted a row, a folder of 31 MB grew to 996 MB.

**Cause.** The check of a unique key kept its RocksDB iterator for the next check. An iterator pins every file of its time.

**Fix.** It is not kept. Dropping it at the end of each statement would have left the same hole for a stalled `COPY`. The case's folder now peaks at 147 MB.

**Tests.** `--case DISK-5`.

**Cost, and what is left.** A key that the cache cannot answer for costs a new iterator. An open cursor over a table too large for the cache still pins files; that was read, and not shown.
