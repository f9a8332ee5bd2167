# What a resync costs besides storing rows

**Problem.** A tablet was to spend a third of 0.5.0's CPU on a resync. Segments take on the storage of rows. This page is about the rest of the profile.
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
| Those four together, side by side | 30.8 to 27.3 µs until visible, 38.8 to 35.9 until quiet, and 355 to 264 MB | |
| **Cuts have only the end of a first copy's long lanes.** For 14 days after enrolling, a tablet kept a cell for each update of any row. | 0.38 of 0.46 kept keys a row, and 16 of the 91 bytes that went to RocksDB beside rows. It gains nothing later, or where all lanes are short. | A peer that lacks more than 16,384 positions of such a lane gets no steps from this node. |

## What lost

- **A sorter that goes by stems**: five bytes first, and then eight from where each group's keys first differ, in slots of 16 bytes. Sorting took 0.37 µs an item in `replay`,
  before and after. We had guessed at half, but most of the sorter's share in the profile was page faults.
- **A flat path for plain rows** was not built. In `replay`, decoding, cloning, joining, encoding and freeing documents come to about 1.1 µs of 19, and the dearest function
  of all in Rust takes 0.39. A second definition of the merge, the hash and the entries could save half of that.
- **Index entries in runs of their own** were not built. They are 2.4 of the 3.2 keys that a row writes to RocksDB beside itself. By the profile that saves under 1 µs until visible, and about 2.5
  more until quiet. Every index scan and unique check would have to merge 40 runs with no filter.
- **A writer of our own for RocksDB's files** would save about 0.55 µs, by the profile, and needs a copy of RocksDB's hash and formats.
- **A new generation of cuts at a first copy** is simpler than a base for each lane. But a mate that had enrolled a moment earlier would be behind the base, and get no steps.
