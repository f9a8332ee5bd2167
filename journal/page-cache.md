# A cache of key ranges above RocksDB

**Problem.** Joins by index had PostgreSQL's plans and a fifth of its speed. Their profile was flat, and nearly all in RocksDB: every
look-up makes or places an iterator in every sorted run. And a scan stepped over each deleted key until a compaction came, so the head of a
queue got slower with every row that left it.

**Options.** Only the last was built. The others were reasoned about.

| | why not |
| --- | --- |
| RocksDB's row cache | It serves gets, not seeks, and knows nothing of what is absent. |
| A cache of decoded rows by id | The same, and a decoded row is two or three times its stored size. |
| Whole tables in memory, by column | Best for reports, but a tablet's data is several times its cache, and each commit would have to mend it. |
| Pages that each commit copies and patches | The copying would be under the commit lock, and older snapshots could not use the new page. |
| **Pages that commits only annotate** | |

A page holds all live keys of a range at one version. A commit adds its keys to a short list beside each page that it touches. A reader
of any snapshot, older or newer, fetches just the listed keys that changed in between. So the cost of a change falls on the next reader,
and a page that nobody reads gives up the part that keeps changing. A publish drops what lies between its first and last key in each table
and index. Empty pages join, which is what makes a million deleted rows one step.

A cached row keeps only its values, not the stamps that merging needs. Pages and RocksDB's blocks share one budget. Blocks have it all until queries come, so merging on a node that is not queried loses nothing.

**A miss must not cost much more than before.** Loading a page costs several look-ups. Each page that is dropped therefore makes the next 16
misses read only what they need, so a working set that does not fit turns over slowly instead of thrashing. Checks of unique keys never
load a page, unless they were slow.

**Measured**, with the planner and the plan cache of [query-engine.md](query-engine.md), which landed together. 4M rows, 8 cores, warm,
queries a second:

| | before | after | PostgreSQL 15 |
| --- | --- | --- | --- |
| a route's repair costs (6 tables) | 105 | 816 | 463 to 574 |
| a route's segments with open defects | 276 | 2,340 | 1,318 to 1,516 |
| each segment's last three inspections | 430 | 2,413 | 1,514 to 1,822 |

**What went wrong.** The first runs after a load were *slower* than before the cache: 0.41 of PostgreSQL for a random inspection's readings.
We blamed the size of the pages. The profile showed the disk's driver: RocksDB tells the system to forget each file that it writes for
ingestion, so all that had been copied in was read back from disk, a block at a time. That had been so all along.

**What it costs.** The first read of a range is slower than it was, since it loads its neighbours. After a restart, the first read of a range
with many deleted keys still steps over them, unless compaction has been there.

A long scan of a table that does not fit reads past the cache. See [row-layout.md](row-layout.md).
