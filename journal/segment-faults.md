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

**A second wrong guess** was that ext4 would commit the renaming with the next fsync. That of the log changes no metadata, and commits nothing else. After a power cut at three of the steps a listed file thus had its first name again.
The node read it, but a salvage that later lost the list would have passed over it. A start now renames it.

**Segments are easier to salvage than tables.** Their index names each row, so a bad block costs exactly its rows, and nothing if they had been overwritten.

## The upgrade

Packs are copied into one layer in the twin, and loose keys stay as they are. The twin's own compaction is off meanwhile, since its tables are hard links and it would free nothing.
One compaction at the end drops the packs if there is room. Without it they stayed in the tables, and a profile showed merges stepping over them.

| on a busy machine, with incremental builds | time | CPU | folder before, at most, after |
| --- | --- | --- | --- |
| 4M rows with 47 bytes of text and two indexes, on four cores and in memory; three runs | 10.8 to 11.9 s, of which 2 to move the rows | 17 to 18 s | 321, 696 to 706, 384 MB |
| A depot of the lab with 40M rows; one run | 121 s, of which 30 to move the rows | | |
| `VACUUM FULL` of the first; three runs | 4.5 to 5.3 s | | 384, 615 to 625, 384 MB |

We had guessed that segments would be no larger than their packs. But they are compressed only where that halves them, and the first folder grew by a fifth. So the upgrade now asks for twice the folder in free space, and not once.

**An interrupted upgrade begins again.** Keeping the twin would save only the moving, a quarter of two minutes, since the comparison of derived keys is one step. It would need proof that the earlier release has not run meanwhile, and a way to tell the twin's damage from the folder's.

**Found by reading.** A release that found `rows.upgraded/` beside its own `FORMAT` took it for its own finished twin. So after a kill between two renames, 0.6.0 would have put a folder of format 12 in the place of its own, and shown
no row that was in a segment. The twin now has its format in its name. The other way round, a twin that an earlier release had decided on was thrown away, even if `rows/` had already gone.

## Tests

| what | runs | outcome |
| --- | --- | --- |
| The old store and the new on the same random commits, merges, moves, collections and lost scopes (`random_work.rs`) | 100 seeds | 85 have the same digest of documents, entries and fingerprints. The other 15 differ between runs of the old store too. In all 100, nodes with segments equal one with none. |
| A folder put together from just before and just after a change to the list (`segment_faults.rs`) | 40 seeds of 16 steps | Always one whole state, and no stray file. |
| One or two files harmed at random, with replaced segments left lying about | About 500 seeds of 12 harms | No wrong read. Two salvages lost writes and listed nothing, both through [an old bug](bugs/store-401-a-bad-block-hid-a-short-log.md). Seeds 100 to 499 passed after its fix. |
| A real node harmed at each call that syncs, links, renames or deletes a file or writes a segment, through a merge and `VACUUM FULL` (`cases_store_segments.py`) | About 143 steps each for a kill, one `EIO`, a full disk and a power cut on ext4 | Nothing lost or torn. The power cut found the lost name that is described above. |
| The same through the upgrade of a folder with packs | About 115 steps each for a full disk and a power cut | Whole, and until `FORMAT` changes 0.6.0 still opens it. |
| The fault run with only faults of the disk | 5 runs of 40 to 60 s | No violation, but they damaged only three files. |

**Tests that had silently become weaker.** Rows no longer count towards the size that decides between the log and an ingestion, so commits of 5,000 rows stopped making tables. Three cases broke, one skipped itself, and the
others passed without meeting what they were for. They now commit enough. The helper that loses "the newest table" had likewise begun to leave that table's rows behind, and now takes their segments too.

**Each rule was switched off in turn.** Five of six then failed a test. No test fails without the rule that a lost list makes every row a gap, because in each that we could build the lost table spans the graves too.

**The build misled us once.** Copies of one incremental cache shared their files, and a build of the old store came out with the new one's code in it. The comparison above is from a clean cache.

## A tight disk

Rewriting waited for a lull, or for 64 layers. With as much free as the folder took, steady updates filled the disk first. A step of the rewrite then had no room, and the node refused large changes for good:
`compaction_goes_on_when_a_running_node_outgrows_its_disk` failed in 4 runs of 4. Now, while less than twice the folder is free, nothing waits for a lull, and each large change first takes one step that is due.
In 5 runs of 5 no update failed, and about 20 MB stayed free.

## What is left

- If something else fills the disk until not even one segment fits, no rewrite can free room. Somebody must free that much.
- A snapshot keeps whole segments, where RocksDB kept only the overwritten rows. A rewrite is due once a quarter has changed, so transactions that stay open through several rewrites can each keep a copy of the rows.
- Without its list, a salvage calls every local table that has rows possibly incomplete.
