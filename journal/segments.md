# Bulk rows outside RocksDB: segments

**Problem.** A crew's resync met its 60 s only with two server cores for each tablet. On half a core it took 80 s, and on a quarter 164.
A tablet spent 32 µs and wrote 780 bytes for a row that arrived as 13. Three rounds of tuning had not moved that
([merge-cpu.md](merge-cpu.md), [merge-passes.md](merge-passes.md)).

## The study

It profiled 0.5.0 in a `week-end` of eight full-size tablets, each of which merges 2.1M rows into 4.15M. These are single runs on a shared
virtual machine, and repeats differ by a fifth.

| µs for each row, until quiet | tablet | depot |
| --- | --- | --- |
| **looking up the old row** | **6.6** | 2.6 |
| **sorting and spilling** | **2.9** | 1.8 |
| **packing and writing files** | **2.3** | 2.0 |
| **compaction** | **7.0** | 4.5 |
| **the search for conflicts** | **3.1** | 1.3 |
| decoding | 2.1 | 2.1 |
| joining, items, fingerprints and index entries | 4.2 | 3.4 |
| the history, collection, sending, QUIC and the rest | 4.1 | 3.9 |
| in all | 32.3 | 21.6 |

The bold stages are the price of a general key-value store. The roofline is about 2 µs: 1.1 to decode, 0.3 to read the old row, 0.3 to
join and derive, and 0.35 to hash, sort and write. The earlier roofline of 6 to 7 µs had taken RocksDB for granted.

A trial then merged the same weeks into immutable files, with index entries and items in them too, and a directory of all rows in memory.
It left out commits, recovery, the history's index and any bound on memory. Its documents, entries and fingerprints equalled the store's.

| µs for each row, until quiet | the store | files | files, and rows that are never decoded |
| --- | --- | --- | --- |
| 280 merges of 8,000 | 38.0 | 10.4 | 8.1 |
| 42 merges of 53,000 | 28.2 | 9.1 | 5.7 |
| one merge | 17.4 | 6.5 | 4.5 |

| the study's other candidates | why they lost |
| --- | --- |
| Only index entries in packed runs | Throwing away all entries, children and notes saved 12% until visible. |
| Only flat rows, on RocksDB | A tenth. |
| The depot ships merged rows | 15.4 bytes a row before any index entry, against 12.2, so the link's floor rises by a quarter. |
| The received batch as the stored file | Its coder has no random access, and every read would join partial rows. |
| Visible first, indexed later | It puts off 2 µs at most, and every read must check for stale entries. |

## What was built

A large change writes its rows, as it merges them, into one *layer* of immutable files. The ingestion that it makes anyway lists them. A key in
RocksDB beats every layer, as it beat a pack ([row-layout.md](row-layout.md)), so small commits and catching up stayed as they were.
`segments.rs`, `write/layering.rs` and `segments/rewrite.rs` draw it.

These designs were argued and not built, except for the first, which was written and dropped before it ran:

| | why not |
| --- | --- |
| A directory in memory from each row to its newest place, as in the trial | It must be rebuilt at each start, copied on write for snapshots, and bounded by forced rewrites. Walking 40 small indexes in step with sorted keys costs as little. |
| That directory in RocksDB, a key for each window | Scattered updates would again cost a key each to write, ask for and compact, which is half of the gain. |
| Graves in segments too | They are few and short-lived, and each collection would have to write markers. |
| One chore that folds loose rows and rewrites layers together | Folding must catch up with commits, and so holds the turn that merges need. Rewriting alone needs no turn. |
| Rewriting whole layers in one step | It needs room for a second copy, and a head office's would take many minutes and be lost at a restart. |
| A file for each thread's range of rows | Up to 128 fsyncs for a merge. Neighbouring ranges share a file instead. |

## What it gained

**The aim was a third of the CPU, and it was missed.** A merge itself takes a little over half of what it did, and a whole resync at a
quarter of the size about four fifths. Index entries and items are still in RocksDB, and so is their compaction.

The runs alternate, on four cores of a virtual machine whose load was 70 to 80, with folders in memory. Every row was checked in each. "After"
also has the first changes that were made beside this one, to the allocator, the notes and the kept cells.

`replay --tablet --step 55000 --scale 0.5 --regions 1 --uploads 7 --seed 8` merges 1.1M items into 2.0M rows:

| | before | after |
| --- | --- | --- |
| CPU to merge, s | 15.5, 13.3, 14.3 | 8.2, 7.8, 9.4 |
| to compact afterwards | 5.8, 2.9, 6.2 | 4.6, 3.6, 5.2 |
| to rewrite layers | 0 | 1.4, 1.2, 1.4 |
| µs for each item, until quiet | 21.4, 17.2, 20.3 | 14.9, 13.0, 16.3 |
| bytes written for each | 512, 347, 512 | **638** in all three |
| MB on disk afterwards | 350, 395, 350 | 387 in all three |

Segments by themselves took 12.9 µs in one run, against 19.1 and 21.9, and 13.8 once they had the filter of loose rows, which `replay` has
no use for. RocksDB happened not to compact its oldest files in those two, which saves about 3 µs in either store.

`week-end --scale 0.25 --regions 1 --seed 8` has eight tablets and a depot on those four cores, each tablet merging 525,000 rows into 1.0M:

| µs for each row | before | after |
| --- | --- | --- |
| tablet, until visible | 22.3, 23.8, 22.4 | 20.2, 18.6, 17.4 |
| tablet, until quiet | 30.5, 33.0, 31.4 | 30.3, 28.9, 25.9 |
| depot, until visible | 20.3, 20.3, 20.5 | 20.9, 16.8, 17.8 |
| depot, until quiet | 22.9, 22.9, 23.6 | **31.4, 30.6, 29.1** |
| the largest tablet's memory, MB | 371, 375, 367 | 280, 273, 277 |

**The depot's later work is dearer, and that was not traced.** Each store loaded its own folder, so this one may have been nearer to a rewrite or to
a compaction of everything. RocksDB is now smaller beside a merge's files, and so takes in its oldest ones sooner.

In two pairs of runs, pgbench's updates and look-ups took the same CPU within the noise, with 72 and 82 MB on disk against 52 and 59. Its load of
1M rows took 2 to 27% more CPU in four pairs, and a profile showed no new cost.

What is left of a tablet's 26 µs, in one profile: compaction 5, looking rows up 3, rewriting layers 1.2 and writing RocksDB's files 1.
The rest is decoding, joining, deriving and sending.

Not built: index entries and items in segments, which is what would remove the compaction; first copies that are written as they arrive;
merges of different scopes side by side; and fewer fsyncs. A merge now makes two more, both outside the commit lock. Dropping a scope still
writes a marker for each row. Slow flash and a cold disk were not measured.

## Wrong guesses

- **That no filter of loose rows was needed.** With few rows left in RocksDB, one forward cursor was to answer a whole merge. It does in
  `replay`, whose tablet has done no work. A real one has folded its own week, or was upgraded, and each merge then stepped over those
  deleted keys twice: 13 of 41 µs a row in one profile. `rocks/loose_filter.rs` reads them once. Even then the cursor cost 2.5 µs
  between scattered keys, so it is now only for crowded windows.
- **That only a burst of large merges needs the rewrite put off.** With a link of a quarter of the rate, merges were too small to count as one,
  and rewriting took 3.7 µs a row. It now waits for three seconds without a new layer, or for 64 layers.
- **That a layer's marker needs no restating.** The first code asked whether the layer *showed* a row that was written meanwhile. A marker
  does not, and the merge would have deleted the newer loose key. It was found by reading, and `tests/store/layers.rs` has the case.
- **That a fold can tell the page cache what it has written,** like any change. Its rows are scattered over a whole table, so that
  would have dropped all of the table's pages after every 32nd part of it was written.
