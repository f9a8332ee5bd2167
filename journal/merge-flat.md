# What a resync costs besides storing rows

**Problem.** A tablet was to spend a third of 0.5.0's CPU on a resync. [Segments](segments.md) take on the storage of rows. This page is about the rest of the profile.
**It has no second large part, and the target is missed.**

## Method

`week-end --tablets 8 --scale 0.2 --link-scale 0.3 --seed 8`, with a data set of one region: nine real nodes on four cores of a busy virtual machine, with
incremental builds and folders in memory. Each tablet has 800,000 rows and merges 420,000. The same program took from 29 to 35 µs a row in different runs, which hides
any one change. So the odd tablets ran the old program and the even ones the new, in one run. Rows were checked only where that is said.

| µs a row on a tablet until quiet, at `31d78afb` | |
| --- | --- |
| reading old rows | 8.3 |
| compaction | 7.1 |
| sorting and spilling | 2.8 |
| decoding and checking | 2.7 |
| writing files | 2.2 |
| index entries and notes | 2.1 |
| QUIC and sessions | 2.1 |
| joining, decoding and encoding documents | 1.7 |
| items and fingerprints | 1.7 |
| looking for conflicts | 1.6 |
| sending its own week | 1.1 |
| kept cells; collection | 0.7; 0.5 |
| giving memory back | 0.8 |
| the lab's queries, and the rest | 2.0 |

Page faults are 1.7 of those, spread over all stages.

## What each change gained

| change | its own gain | what it costs |
| --- | --- | --- |
| **One arena of jemalloc's for each four cores**, rather than four for each. An arena reuses only what it has freed, and each merge has new threads. | Page faults fell from 318,000 to 177,000, and the peak from 325 to 259 MB. The depot's fell from 559 to 413. One run each. | More threads share a lock for large blocks. That was not measured on many cores. |
| **Freed memory stays for ten seconds** rather than two. | 177,000 faults to 124,000, for 8 MB more at the peak. One run each. | A tablet shrinks eight seconds later. |
| **A merge's follow-up seeks to its own notes.** It read all that were waiting and dropped the earlier ones, so a burst cost the square of its length. | It was 0.7 µs of the profile. | |
| **A row's changed items are gathered in one pass.** Fingerprints and kept cells each searched the row again for each item, and a busy row has hundreds of rivals. | About 0.1 µs in `replay`, which keeps no cells. | |
| Those four together, side by side, with the sorter that lost below | 30.8 to 27.3 µs until visible, 38.8 to 35.9 until quiet, and 355 to 264 MB | |
| **Cuts have only the end of a first copy's long lanes.** For 14 days after enrolling, a tablet kept a cell for each update of any row. | 0.38 of 0.46 kept keys a row, and 16 of the 91 bytes that went to RocksDB beside rows. It gains nothing later, or where all lanes are short. | A peer that lacks more than 16,384 positions of such a lane gets no steps from this node. |
| A join's copy of the row has room for the change. A table with no computed column is not searched for one, and indexes are not matched by signature while the table is the same. | About 0.1, 0.04 and 0.05 µs, from one profile before and one after. That is within the noise. | |

The first copy's gain was counted and not timed. It shows only on nodes that were enrolled with it.

With segments and all of this, a tablet took 22 µs a row until visible and 26.5 until quiet, in one run whose rows were checked. `31d78afb` took 29 to 31 and 35 to 39 in
other runs. Its peak was 225 MB. Of what is left, compaction is 4.1, old rows 3.5, QUIC and sessions 2.5, decoding 2.4, sorting and filling segments 2.4, entries 2.0, documents 1.9 and items 1.9.

## Other data

A table has a UUID key, eleven more indexes, six floats and 400,000 rows. A depot commits twelve rounds of 10,000 inserts and as many updates of two indexed columns, and a tablet merges them.
These are single runs, the first three at the same time, and each ended with equal fingerprints.

| µs a row | until visible | until quiet | peak, MB |
| --- | --- | --- | --- |
| `31d78afb` | 21.6 | 27.6 | 231 |
| with this page's first five changes | 20.2 | 25.2 | 217 |
| with segments too, under the profiler | 16.6 | 35.4 | 157 |
| the same, by itself | 17.6 | 24.4 | 145 |

**That is far from twice the speed.** Compaction of index entries is the largest part. In the dear run it was 21 µs, as much as rewriting every index, and the other rewrote only the new
files. We did not find what decides that. A step of updates makes a file that is 44 to 47% deletions now that its rows are elsewhere, and RocksDB is told to compact early at 50%.

## Had ageing and roles made merges dearer?

One pair of runs of `return` had given 15.1 s of CPU against 11.5 for 0.6.0. We could not repeat that. With `--scale 0.4 --table-scale 0.02` and both at once, 0.6.0 took 5.5, 5.6 and 4.5 s, and
`31d78afb` 5.3, 5.1 and 4.8. Neither feature shows in a merge's profile. The full size was not run.

## What lost

- **A sorter that goes by stems** (`9a973fe9`): five bytes first, and then eight from where each group's keys first differ, in slots of 16 bytes. Sorting took 0.37 µs an item in `replay`,
  before and after. We had guessed at half, but most of the sorter's share in the profile was page faults.
- **A flat path for plain rows** was not built. In `replay`, decoding, cloning, joining, encoding and freeing documents come to about 1.1 µs of 19, and the dearest function
  of all in Rust takes 0.39. A second definition of the merge, the hash and the entries could save half of that.
- **Index entries in runs of their own** were not built. They are 2.4 of the 3.2 keys that a row writes to RocksDB beside itself. By the profile that saves under 1 µs until visible, and about 2.5
  more until quiet. Every index scan and unique check would have to merge 40 runs with no filter.
- **A writer of our own for RocksDB's files** would save about 0.55 µs, by the profile, and needs a copy of RocksDB's hash and formats.
- **A new generation of cuts at a first copy** is simpler than a base for each lane. But a mate that had enrolled a moment earlier would be behind the base, and get no steps.
- **A shortcut for the changed items of an insert** (`e80d3d28`) left their share at 0.50 µs. Updates of busy rows are nearly all of it.
- **RocksDB's settings, a third time.** Two or three tablets of one run had each. Merges' files without compression gave 24.4 µs until visible and 33.2 until quiet, and blocks of 16 kB 24.6 and 30.1, against 25.5 and 31.8.
  Single tablets differed by more than that. Gathering a burst's files after 128 merges rather than 32 gave 23.0 and 29.9, against 23.5 and 29.6.
- **A search for conflicts that rereads nothing** was not built. With the seek above, all of the search is about 1 µs, and half of that is probing indexes, which it would still do.
