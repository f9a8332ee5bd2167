# A depot's commits during a rush, and the work that follows a merge

All figures of our own are from a shared virtual machine, with incremental builds.

## Commits that stalled

**Problem.** In three full-size runs of one build, the depot's small commits had a p99 of 36, 184 and 516 ms, against 26, 50 and 42 for 0.5.0. An earlier run on segments had 254.
The writer does not wait for its last commit, so two or three stalls of 400 ms are enough for that.

**Cause.** RocksDB's files go to the disk as they are written. A layer's did not, so its sync sent some hundreds of megabytes at once, and a commit's own sync queued behind them.
A script wrote six files of 64 MB and synced them, beside a loop that overwrote and synced 500 bytes. It alternated the two ways four times:

| ms | all at the sync | a megabyte at a time, as written |
| --- | --- | --- |
| the slowest small sync | 87, 141, 91, 129 | 16, 6, 3, 4 |
| the files' own sync, for which a merge leaves all cores idle | 144, 150, 103, 135 | 3, 2, 2, 3 |

Segments are now written the second way. One pair of runs on a real node, beside other load, was too noisy to show it: 80 and 71 ms at worst.

Deleting those files took 10 to 34 ms each, and a segment is deleted by its last reader, which may be a commit. Large ones are now freed on a thread of their own.

**Rewriting on a tight disk** began as soon as less than twice the folder was free, and each merge then waited for a step of it. A depot with 11 GB free would have rewritten its layers all through a rush, to free a few hundred megabytes.
It now also takes upper layers that come to a quarter of what is free beyond 2 GB. That was reasoned, and not timed. Without the 2 GB, a test on a disk of 60 MB had an update fail.

## Loose rows, and compaction in the middle of a burst

These runs are `week-end --tablets 8 --scale 0.4` with one region, in memory: each tablet merges 840,000 rows into 1.6M. The odd tablets ran the old program and the even ones the new. Rows were not checked.

**A tablet came back with 59,000 loose rows**, since a table is folded only after 4,096 writes or one for each 32 rows. It read them from RocksDB to send them, and had no filter yet, so it asked for its other rows there too.
Now a tablet that has been idle for 3 s and reaches no peer folds every table with over 512 loose rows and one write for each 256, and then makes its filter.

| one tablet's reads of rows and graves from RocksDB, in one run each | before | after |
| --- | --- | --- |
| look-ups and moves of a cursor | 260,000 | 31,000 |
| their time, ms | 1,260 | 370 |

Of what is left, 220 ms is for graves that exist. **The work has been moved and not removed**: those tablets spent 0.3 s more before the clock started. One that is switched on in reach of its depot gains nothing.

**At first that lost**, by 22.5 µs a row until quiet against 21.9. The fold's deletions were still in the memtable, the first merge flushed them, and RocksDB compacts such a file whatever the pace.
A file of 0.6 MB thus had all 100 MB rewritten, for 3.1 s, while the tablet merged. Expired cuts had done the same before ([merge-passes.md](merge-passes.md)), and any deletion just before a return could.
So a burst now turns compaction off altogether, until its files are due to be gathered.

| µs a row, the mean of four tablets | old | folded when idle | and compaction off |
| --- | --- | --- | --- |
| without the background threads | 17.0, 17.2 | 16.8 | 16.6 |
| compaction | 1.8, 1.8 | 2.8 | 1.7 |
| until quiet | 21.9, 22.2 | 22.5 | 21.3 |

## Wrong guesses

- That rewriting on a tight disk caused the stalls. The runs were of a build from before it.
- That an idle session keeps replaced segments on the disk. It was the lab, which holds a snapshot for its check.
