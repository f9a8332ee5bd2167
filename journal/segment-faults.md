# Crashes and damage among segments, and their upgrade

**Problem.** Rows have left RocksDB for [segments](segments.md), and with it all that RocksDB's files gave us: atomic ingestion, the deletion of strays, and an order that
[the salvage](damage.md) could read. The list of segments is still in RocksDB, so one bad block there can now hide which of the sound files count.

## What assumed that rows were in RocksDB

| where | now |
| --- | --- |
| Setting a database aside, wiping, `bytes_on_disk`, the room for a new copy | Unchanged, because segments lie in `rows/` too. A folder of their own would have needed each of these, and two renames where there was one. |
| The salvage | It reads segments beneath the loose keys, as it read packs. Packs stay for a database that an earlier release has left. |
| The scrub, and the second look at damage | They also read every byte of every segment, and see that it still has its name. |
| The reckoning of whether compaction fits | It counts the listed segments. |
| Backups and seeds | Unchanged. They are written from a snapshot and restored by a merge. |
| The lab's damage, fatal fsyncs and copies of folders, the package's check of room, and some 40 tests that spoil "the largest table" | They take segments. |

## A salvage that has lost the list

| option (the first three only reasoned about) | outcome |
| --- | --- |
| A spare list in a file | It is exact, but costs an fsync for each merge. Written after the ingestion it can be stale, and written before it can be false. |
| Numbers that are drawn under the commit lock, so that they give the order | It was the first sketch. A rewrite puts the newest rows under the lowest rank, and its number then says nothing of them. |
| Reading every file and joining all forms | A merge that a crash had cut short would come in without its deletes, and markers would hide nothing. |
| **The name says the rank, and how far RocksDB had come** | No fsync, since a start takes a file under either of its names. |

A file is then read only if RocksDB is known to have gone on after it was named. A form of a row is hidden only by a file that is newer and ranks no lower, and the rest are joined.
Every row counts as lying in a gap, so the items and the note of collected places are asked as for any lost file.

**The wrong guess** was that a sequence number is enough. A commit through the log whose record is lost leaves no later number, and the salvage then passed over a sound file with all of its rows.
The name now also has the count of the log's writes, which the watermark vouches for.

**Segments are easier to salvage than tables.** Their index names each row, so a bad block costs exactly its rows, and nothing if they had been overwritten.

## The upgrade

Packs are copied into one layer in the twin, and loose keys stay as they are. The twin's own compaction is off meanwhile, since its tables are hard links and it would free nothing.
One compaction at the end drops the packs if there is room. Without it they took half of the folder, and each merge stepped over them.

UPGRADE_FIGURES

**Found by reading.** A release that found `rows.upgraded/` beside its own `FORMAT` took it for its own finished twin. So after a kill between two renames, 0.6.0 would have put a folder of format 12 in the place of its own, and shown
no row that was in a segment. The twin now has its format in its name. The other way round, a twin that an earlier release had decided on was thrown away, even if `rows/` had already gone.

## Tests

TEST_FIGURES

**Tests that had silently become weaker.** Rows no longer count towards the size that decides between the log and an ingestion, so commits of 5,000 rows stopped making tables. Three cases broke, one skipped itself, and the
others passed without meeting what they were for. They now commit enough. The helper that loses "the newest table" had likewise begun to leave that table's rows behind, and now takes their segments too.

**Each rule was switched off in turn.** Five of six then failed a test. No test fails without the rule that a lost list makes every row a gap, because in each that we could build the lost table spans the graves too.

**The build misled us once.** Copies of one incremental cache shared their files, and a build of the old store came out with the new one's code in it. The comparison above is from a clean cache.
