# REST-14: on slow flash, a small commit waited for a dozen fsyncs

**Found by** the lab's `return --weak --fsync-ms 30`. An independent model-run stress test traced it. **It is narrowed, and still open.**

**How it showed.** The slowest small commit took 0.9 to 1.7 s, where the target is 160 ms.

**Cause.** A merge of over 512 kB ended with an ingestion. That made nine fsyncs in turn under the commit lock, or eleven if it changed the size of files, and the next
commit made up to three. While the tablet encodes its upload, `--weak` pauses the whole process, which stretches each of them.

**Fix.** A node takes its disk for slow after eight small writes in a row of 10 ms or more (`rocks/slow_syncs.rs`). The first three changes apply only then.

| change | fsyncs that it saves a waiting commit | if the power goes, or the call fails |
| --- | --- | --- |
| A merge of up to 3 MB lands with one write to the log. | 5 to 8 | It is the write of any smaller merge. |
| The new log and the directory are synced during the ingestion. | 1 | Only an empty log and names get to the disk sooner, as they may anyway. If it fails, RocksDB has the next write sync them or refuses that write. |
| The flush before the lock is made up to three times, while single commits spoil it. | 2, if it finds a gap | The flush under the lock stays, and does nothing if the memtable is empty. |
| The size of files is changed before the lock. | 2, each time that the database has doubled | It is only an option. |

The order of the ingestion, the renaming of segments and the watermark is as it was.

**Tests.** `--case REST-14`: a count of files, power cuts at several fsyncs of both kinds of landing, and a failed fsync of the new log.

**Result.** With 30 ms for each fsync and a commit every 200 ms, four merges of each size in one run, the lock was held for:

| | before, ms | after, ms |
| --- | --- | --- |
| 1.7 MB | 281 to 336 | 74 to 80 |
| 8.4 MB | 219 to 229 | 222 to 244 |

No commit happened to spoil the flush of those larger merges before, so the run does not show what the third change gains. An [earlier trial](../first-copies.md) of it gained nothing.

In `return --weak --fsync-ms 30 --scale 0.25 --table-scale 0.03`, two runs each in turn on a shared machine, the slowest commit took 610 and 301 ms before,
and 325 and 258 after. The later program had other changes to merging too.

**Cost.** On a slow disk, a modest merge is written twice, and a large one may make two more flushes.

**What is left.** A larger merge holds the lock for seven fsyncs: the last file, RocksDB's reserving of numbers, each of two files again, the directory, the edit and
the watermark. With its own, a commit waits for eight, which is 240 ms. `commit_beside_a_large_merge_waits_for_no_more_than_five_fsyncs` is expected to fail. The pauses of `--weak` come on top.

| not chosen | why |
| --- | --- |
| A write to the log for larger merges too | It takes about 9 ms of the lock for each MB here, and more on flash that is slow to write as well. |
| RocksDB's `PrepareFileIngestion`, outside the lock | Only its C++ interface has it. The last file would still be prepared under the lock, which saves one fsync. |
| Ingest with no lock, and let a commit spoil it (`allow_blocking_flush`) | It needs a gap of eight fsyncs between commits. |
| Stop the upload's encoding while a commit waits | It would trade the main job's time for pauses that a slow core does not make. |
