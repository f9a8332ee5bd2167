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

## Wrong guesses

- That rewriting on a tight disk caused the stalls. The runs were of a build from before it.
- That an idle session keeps replaced segments on the disk. It was the lab, which holds a snapshot for its check.
