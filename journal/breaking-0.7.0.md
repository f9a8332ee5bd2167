# Attempts to break the last changes of 0.7.0

A model that wrote none of these changes read them, and then crossed them with other features on real nodes, on two cores. **It found no fault in them**, and one older bug, [a needless repair](bugs/sync-992-a-late-update-of-a-half-collected-row-takes-a-repair.md).
The runs were small: 300,000 rows at most, six nodes, and folders in memory. Most used the builds of `d33bcb42`, `3ba60173`, `d9baf33e` and `41470fb3`, and the rest a build of the change's own branch.

## What was tried

Three files of cases came of it. They are run by hand, with any seed.

| change | attempt | runs |
| --- | --- | --- |
| [Deriving by plan](merge-work.md), [the head start](first-copies.md), [the decoder](wire-cpu.md) | `cases_sync_odd_rows.py`. Four nodes write the same rows apart, in a table with 18 indexes of every kind and one with 140 columns. There are sums, checks, large values, moves, cascades and 14 kinds of migration. A node is killed as they meet, and a new one takes a first copy. Rows, lists and fingerprints must agree, and each index with a scan. In all runs but one, two nodes are of 0.6.0, whose code is a second opinion. | 9, with 38 rounds |
| [An idle tablet's folding](depot-work.md) | `cases_store_idle_tablets.py`. Commits, power cuts, stops, `VACUUM FULL`, an open snapshot or a returning link meet the fold's first file. The disk has from 150 down to 11 MB free. The tablet must then come to rest. | 5 |
| [A salvage's head for lost deletes](bugs/store-402-a-salvage-brought-back-a-collected-row.md) | `cases_salvage_random.py`. Up to three files are spoilt, cut or lost after a collection. The fear was that the new head sends a live set to every peer, and so spreads a loss. We did not count how many salvages wrote that head. | 45, with 135 salvages |

The rest were scripts that were not kept.

| change | attempt |
| --- | --- |
| The head start | A disk that is full for a moment, DDL, a stop, a broken link and power cuts in mid-copy. Six weeks of periods, with open work, attachments, `set_aside`, policies and a local table. |
| The decoder | 42 tables of up to 30 columns, drawn from 25 shapes of values, sent both ways between this release and 0.6.0. |
| Shared steps | A crew of three with 180,000 narrow rows and 3,000 of 30 kB, with a kill. Peak memory was no higher than before. |
| The finder of locked rows | Four clients add to overlapping ranges beside merges and `VACUUM FULL`. Every total was exact. |
| Folding | A hidden scope that is given back, and local rows. Steps, urgent work, the history and `siding.unsynced` after a fold. |
| Compaction that is held | A full disk, a kill, a stop and `VACUUM FULL` in a burst. |
| The record of settling | A delete that saw the update or did not, of a row that had moved or had not, with and without 0.6.0. |
| Restored views | Reads and writes through one, a superuser's view over it, and a cascade's trigger on a table whose owner is missing. |
| Folders | Those of `91728d2f`, killed with unsent odd rows, and then opened. |

## Wrong guesses

- **A check that reads the clock.** The manual said that it is judged at the row's last write, so skipping writes of other columns would have been wrong. It goes by its own columns, and the manual now says so.
- **Compaction seemed to stay off after a full disk.** We had read RocksDB's `OPTIONS` file. By its source, RocksDB applies a setting before it tries to write that file, so only the file was out of date.
- **The lists differed after a `DROP`.** Only full depots show a `removed` entry.
- **We took SYNC-992 for the rare repair of the upgrade's case**, and said so before we had read that run's history. It does not fit.
- **Our first runs tested no head start at all**, since they had one core. The case now says whether each copy had one.

## Seen, and left

- A settled update of a collected row is listed without the row's key until its author syncs. `91728d2f` does the same. It is now among the corner cases.
- A salvaged node that has lost its own enrolment refuses logins until it meets a peer, and says that it is joining. It then has all that it should.
