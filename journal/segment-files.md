# The bytes of a segment, and how rows are read from layers

**Problem.** [Segments](segments.md) replaced packs in RocksDB, where looking up the old row cost a merge 6.6 µs a row. The aim was about 1 µs
however many merges have piled up, with scans and small reads no slower, nothing damaged served, and a bad block costing only its own rows.

All figures are from one shared virtual machine, under load from other work, with folders in memory. Repeats differ by a fifth. *The bench*
is a scratch program over this module alone: 4M of the lab's rows in one layer, with up to 42 layers of 26,000 uniformly scattered rows
above it, and the best of five runs.

## The format

- **A group has rows of one window, and its own checksum.** A scattered row is then a group of about 180 bytes, and a look-up reads only that.
  Blocks of 2 to 4 kB would have been read and searched whole. A group names its rows, so a salvage needs no index.
- **A group has one birthmark.** The index's 64-bit masks are then exact, so inserts, markers and "does this need a marker?" read no group,
  and a scan compares no keys. The price is small groups where the ids of one series were born in many scopes, as in rows of 0.1.0. That
  was not measured.
- **Twelve rows or more become a pack**, as before, so scans still read by column. The lab's records take 148 bytes, and 65 when stored.
- **LZ4 only where it halves a group.** So a restored tablet takes 136 MB against 120, and the table below
  270 against 242. Decompressing packs was a large part of what a look-up cost.
- **`pread`, and no mapping.** A bad sector in a mapped file kills the process. The kernel is now about half of a look-up.

## Look-ups

| ns for each row, in the bench | 1 layer | 5 | 43 |
| --- | --- | --- | --- |
| finding the groups of sorted rows | 45 | 68 | 380 to 420 |
| that, and reading each record | 1,700 to 2,400 | 2,200 | 2,300 to 2,700 |
| one random row, asking each layer's index | 3,900 | 6,000 | 38,000 to 61,000 |
| one random row, with a filter for each segment | 4,400 | 4,300 | 7,300 |
| a scan, without putting records together | 27 to 34 | 30 to 39 | 96 to 113 |
| a rewrite | 72 | 380 | 420 to 500 |

**The aim was missed by a factor of two** for a row that exists. An absent one costs only the first line, and half of a merge's rows are
absent. What is left is the kernel's copy of a pack of 4 kB that is in no processor's cache. Packs of 32 rows should save about 0.3 µs, and
were not tried.

With the files out of the page cache, a sorted look-up took 5 to 32 µs at a merge's density, thanks to the kernel's reading ahead, and
80 to 127 µs at a tenth of it. That disk is a server's, and a tablet's flash was not timed.

| tried | outcome |
| --- | --- |
| A directory in memory of all young rows, copied on write | Written and dropped before it ran. [segments.md](segments.md) has why. |
| For sorted rows, a finger in each layer, all moved for each row | We guessed that a layer would cost a comparison. It cost a miss of the cache: 550 ms of a `replay` of 48 merges. Only scans use fingers now. |
| **One layer at a time, each entry tested against a filter of the chunk's rows** | 310 ms. |
| **A filter for each segment, made once it has been searched in vain for long enough** | Five to eight times for single rows under 43 layers. |
| **A rewrite copies untouched groups as they are** | 72 ns a row against 380, where nothing lies above them. |
| Copying a record's short pieces with two overlapping moves | Putting records together went from 148 to 183 ms, so it is kept only for making packs, where its gain was within the noise. |
| One cursor over RocksDB for loose rows and graves, with no filter | It stepped through the graves in every merge (530 ms), and through deleted keys, which cost real tablets 13 µs a row after an upgrade. |
| A loose set that readers survey in instalments, table by table (commit 1bc9ef55) | It passed the store's tests, and also serves a node that never merges. `rocks/loose_filter.rs` was written at the same time and does the same for merges, so this one went. The two were not compared. |

## Queries, against packs in RocksDB

A table of 3M rows with two indexes, on two cores with 256 MB. These are the node's CPU for each statement, in one run of each. The second
figure is after twelve updates of 25,000 scattered rows.

| | before | segments |
| --- | --- | --- |
| a filtered sum of all rows | 838; 914 ms | 538; 636 ms |
| 75,000 rows through an index | 1,427; 1,863 ms | 753; 780 ms |
| one row by a uniform key | 173; 141 µs | 115; 119 µs |
| the same with Zipf's keys | 102; 93 µs | 86; 82 µs |
| 50 rows by a range of keys | 223; 285 µs | 203; 234 µs |
| 30 scattered rows | 627; 863 µs | 423; 503 µs |
| an update of one row | 485 µs | 467 µs |

A look-up that misses the page cache now hands a query the packed row, and keeps its group for the neighbours.

## A test that failed: the queue

`siding-lab reads` found `SELECT min(id)` on a queue passing 4,420 keys again and again. By our reading, a medium change with a layer drops cached pages, which
makes the cache unwelcoming for a while. A page was then kept only if reading it had taken 300 µs, and this one took about that long. The first
guesses were a fold, and then dead index entries. They were loose markers, which RocksDB counts as live. The fix for dead entries made the test pass
by luck, which showed in a first read that passed twice as many keys. A page is now kept by the count of either.
