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
