# A depot's commits during a rush, and the work that follows a merge

All figures of our own are from a shared virtual machine, with incremental builds.

## Commits that stalled

**Problem.** In three full-size runs of one build, the depot's small commits had a p99 of 36, 184 and 516 ms, against 26, 50 and 42 for 0.5.0. An earlier run on segments had 254.
The writer does not wait for its last commit, so two or three stalls of 400 ms are enough for that.

**Likely cause of the long ones.** RocksDB's files go to the disk as they are written. A layer's did not, so its sync sent some hundreds of megabytes at once, and a commit's own sync queued behind them.
A script wrote six files of 64 MB and synced them, beside a loop that overwrote and synced 500 bytes. It alternated the two ways four times:

| ms | all at the sync | a megabyte at a time, as written |
| --- | --- | --- |
| the slowest small sync | 87, 141, 91, 129 | 16, 6, 3, 4 |
| the files' own sync, for which a merge leaves all cores idle | 144, 150, 103, 135 | 3, 2, 2, 3 |

Segments are now written the second way. One pair of runs on a real node, beside other load, was too noisy to show it: 80 and 71 ms at worst.

Deleting those files took 10 to 34 ms each, and a segment is deleted by its last reader, which may be a commit. Large ones are now freed on a thread of their own.

**Rewriting on a tight disk** began as soon as less than twice the folder was free, and each merge then waited for a step of it. A depot with 11 GB free would have rewritten its layers all through a rush, to free a few hundred megabytes.
It now also takes upper layers that come to a quarter of what is free beyond 2 GB. That was reasoned, and not timed. Without the 2 GB, a test on a disk of 60 MB had an update fail.

**The target of 25 ms is still missed.** At full size one run before these changes had a p99 of 44 ms, and one after them 60, with none over 105. The second was of an incremental build, and its
machine lost up to 31% of its time to other guests. While it merged, its cores were 2 to 8% idle, where they had been 7 to 24%. Too few runs were made to say that the long stalls are gone.

What is left looks like a wait for a core: 10 to 24 threads were runnable on eight. In a small run in memory, with the depot on two cores, the committing session ran for 120 ms in each second and queued for 200 to 600.
The 40 last of its slow commits had not waited for the commit lock. Merges and decoders ask only for long slices, and keep their share of the cores.
We lowered the priority of the merges' helpers, of compaction and of rewriting from outside, in two pairs of runs. The p99 was 572 and 96 ms without, and 464 and 35 with. That machine was too busy to tell, so **it was not built**.
Only threads that end with their merge could have it, since a thread may not raise its priority again.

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

Two more runs had every row checked. Without the background threads the old program took 16.3 and 16.2 µs, and the new 15.6 and 15.2. Until quiet they took 21.3 and 20.2, against 20.5 and 19.3.
The price is that a node whose large merges never pause compacts a queue's deletions only with each 32nd merge. That was not measured.

## What follows a merge, and why it stays

Once its rows show, a full-size tablet spends about 4.4 µs more on each, by one profile: 1.7 to compact, 1.4 to rewrite layers and 1.3 to look for conflicts. None of that was cut here.

| option, all only reasoned about | why not |
| --- | --- |
| Leave RocksDB's oldest files out of the compaction after a burst | Tablets already do, unless the week's files are about as large as those. The lab's depot does not, and pays about 3 µs a row. But the next burst would pay it instead, and the tablets that had compacted everything had a fifth less in RocksDB. |
| Rewrite only the upper layers | It saves about 0.8 µs until the next week. Overwritten rows would stay, and every scan would join two layers. |
| Remove cuts by range | A salvage reads RocksDB's files and log by itself, and knows no ranges. With 19 GB free the removal was not in the profile at all. |
| Compress a merge's files faster or not at all | Compression is 1.3% of a tablet, and writing the files 0.8%, which would grow. |

Until it shows all, a full-size depot does little that a tablet does not: packets and sessions are about a fifth, and the rest is the same decoding and joining. It takes 400,000 rows a second, so the head office's 800,000 is missed, and was not measured by itself.

**Stragglers** cost the small run's depot 23.3 µs a row until quiet, in one run, against 21 to 23 in others without them. With `--stall` too it was 43 under the profiler, since those commits cost a third of a core for as long as the run lasts.
At full size they cost 28 µs against 19 until the last tablet showed all, and the depot restarted once for its small disk.

## Wrong guesses

- That rewriting on a tight disk caused the stalls. The runs were of a build from before it.
- That an idle session keeps replaced segments on the disk. It was the lab, which holds a snapshot for its check.
- That the depot compacts and rewrites before it shows all. The profile ran on until the last tablet did.
- That idle folding could only help. See above.
