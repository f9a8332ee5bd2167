# A week for 75 tablets in 60 seconds

**Problem.** When 75 tablets bring a week each, the depot merges 22.5M rows and each tablet about 2.1M. The links allow 53 s.
At `f01b2e4` the depot took 93 s on eleven 8-core virtual machines, and the slowest tablet 70 s. Earlier machines had taken 128 to 176 s.
[depot-throughput.md](depot-throughput.md) has the first round of this work, which ended with a flat profile.

Two things had to come first.

- **CPU is counted until a node is quiet.** The old figure stopped with the clock, and so rewarded putting work off. It was 628 s on the
  depot, and 886 s until quiet.
- **`siding-lab replay`** merges 75 recorded uploads into a store in one process, in a minute or two. The recording is documents and
  backups, so it serves any layout of keys. It does depend on how table definitions are encoded. We lost one recording to that, and
  only the check of every row showed it: the tables had come back without their indexes, and the run looked twice as fast.

## Where the time went

The profile was flat by function, but not by thread. This is the depot at full size, in CPU seconds, from one profiled run of each.
The first was an incremental build, whose code is slower; `f01b2e4` itself took 886 s.

| | before | after | what changed |
| --- | --- | --- | --- |
| merging, and writing files | 350 | 181 | one merge for each crew, resident filters, fewer keys, ranges for each thread |
| receiving, and sending small commits to 75 tablets | 230 | 104 | a look-up in place of a scan |
| compaction | 258 | 114 | fewer keys, and no early compaction of a merge's files |
| looking for conflicts | 103 | 25 | it waits for compaction |
| packets, the allocator and the rest | 79 | 35 | the run is shorter |

Much of it had one cause. **While compaction is deferred there are over a hundred files, and everything that reads pays for each.**
The merge asked each file's filter for each updated row. The conflict checker began after 30 s, in the thick of it. Each small commit on the
depot was read back 75 times, by a scan that had to be placed in every file.

## The steps

These are single runs of `replay` at a quarter of the size (10M rows, 5.9M items), each on top of the one before, on one idle machine.
Figures are CPU seconds.

| | read and merge | compact | conflicts | µs for each item | wall |
| --- | --- | --- | --- | --- | --- |
| At the start, four uploads to a merge (an incremental build) | 83.6 | 43.9, both | | 21.5 | 16.9 s |
| Buckets, resident filters, deeper abbreviations, conflicts last | 78.5 | 29.8 | 6.3 | 19.3 | 16.4 s |
| Eight uploads of one region to a merge | 54.7 | **69.4** | 6.5 | 22.0 | 12.0 s |
| Early compaction only of files that are mostly deletions | 54.8 | 12.5 | 6.0 | 12.3 | 10.9 s |
| Each thread reads its own ranges | 48.6 | 10.9 | 6.4 | 11.1 | 9.1 s |

The fourth step also gave the lab the node's allocator, and gave items Bloom filters.

**Fewer keys gained little**, a tenth together with three other changes, although it was what we had expected to matter. A new row had 6.75 keys on average: the document, four index
entries, an item, and for three rows in four a key under its parent. Items and children now share keys (`rocks/packed.rs`), which leaves five.

- *A run of items whose overwritten ones are found dead when read* was the first idea. Removals are merge operands instead, so a bucket is
  exact, `siding.check()` can still derive it, and nothing else had to learn of dead items.
- *No key for a child, using the foreign key's index* was only reasoned about. A foreign key need not have an index, and a child's key and
  the parent that it follows can differ after a merge.
- *A bucket for each parent* gains nothing when new children have scattered parents, as they do here. A bucket is for a block of 1,024
  parents and one of 4,096 children. The price is that moving one parent reads the lists of its 1,023 neighbours.

**One merge for each crew** was the largest. Scopes used to take turns, an upload each, so that all links had something to carry. Relays have
made that unnecessary. A crew's tablets update many of the same rows, which are now read and written once, and ten merges leave fewer files
than twenty-two.

**Then compaction took five times as long**, and RocksDB's log said why. A file with 9,000 deletions among 10,000 neighbouring keys was
compacted at once into the tier below, which is meant for queues. But a merge that changes an indexed column has such a run for each index,
although the deletions are a small part of that range. Each one set off a chain of compactions through the whole database. Now half of a file
must be deletions.

**Threads waited for one another.** One of them at a time merged the sorted input and cut it into chunks. Each now does that for its own
ranges of rows. Files are cut by entries as well as bytes, since index entries are small and no cheaper.

## The tablets' links were idle for the first seven seconds

With the depot done in 50 s, the slowest tablet still took 64 s. A tablet of a crew of eight is owed 31 MB, which takes 50 s, and that began only when
the first upload was whole. No saving of CPU could bring that under 60.

A batch is now relayed while it arrives (`fanout/relay.rs`). The risk is that one slow or vanished uploader blocks the links of all its
peers, since a connection carries one batch at a time. So only an upload that looks like ending within 10 s is followed, and it is abandoned
after a pause of 3 s, or after 20 s in all. Abandoning it opens a new round, so the protocol needed no new message.

*Splitting an upload into several batches* would have needed no new states. But a batch is a whole snapshot: later transactions have overwritten
parts of earlier ones, so no prefix of it can be applied.

A tablet also compacted after each of its seven merges, because they are seven seconds apart and compaction waited for three. It now waits while
the next one is arriving.

With that, one run had the depot done in 49.0 s and the slowest tablet in 57.7 s.

**The first version tore transactions**, in two simulation seeds of a few thousand. We had reasoned that a tablet can apply nothing before the last frame, which
is kept back until the whole batch is judged. But it can, if the rest reaches it from elsewhere. The batch had left out what its sender's earlier batches
brought, those were still held back at the depot, and the relay did not name them. Now all that a batch follows must be applied before any of it is relayed.

## Then rows were packed

[Packs](row-layout.md) made scans three to five times faster, and cost this scenario its target: the depot took 63 s in the first run with them. It also spent 310 s of CPU after
the clock had stopped, against 109 s, most of it probably on repacking. A large merge no longer makes a table due for that, which brought it to 128 s. Giving rows more of the threads that write files did not
bring the time down: it was 64 s on the same machines, and 57 s on others, where the slowest tablet still took 61.5 s.

We have not found the rest. The depot keeps about six of its eight cores busy, where it kept 6.7. An updated row now takes two look-ups, one for its own key
and one for its pack, and that is the first thing to examine. Other changes landed between those runs too, and these machines' speed drifts by a fifth.

[docs/benchmarks.md](../docs/benchmarks.md) has every run.

## The full-size runs up to 0.2.0

Full size, on `poor`, with `--stall`. The 40M-row depot had a virtual machine with 8 cores and 32 GB to itself. Ten more like it ran the
tablets, 7 or 8 on each, so a tablet had about one core rather than two. Traffic between machines went through tunnels that use the same
cores, and the machines' speed drifted by a third within the hour.

Every row of every node was right in each run. CPU is counted until a node is quiet again, so compaction and the search for conflicts are in it.
The link floor of `week-end` was 49 to 51 s. Each row is one run.

| `week-end`: commit, seed | slowest tablet | depot has all | depot's CPU | most on a tablet | depot's commits: p99, max |
| --- | --- | --- | --- | --- | --- |
| target | 60 s | 60 s | half of `f01b2e4`'s | the same | 25, 100 ms |
| `f01b2e4`, 21 | **70.1 s** | **93.5 s** | 886 s | 85 s | 22, 36 ms |
| `f01b2e4`, 23 | **67.9 s** | **93.3 s** | 832 s | 100 s | 23, 78 ms |
| `f01b2e4`, 24, on eleven other machines | **67.8 s** | **119.9 s** | 1,154 s | 97 s | **29, 147 ms** |
| `3c8b440`, 22: before rows were packed | 57.7 s | 49.0 s | 440 s | **53 s** | 15, 28 ms |
| `30ce4bb`, 23: packed, and repacked afterwards | **61.3 s** | **63.3 s** | **672 s** | **74 s** | 17, 29 ms |
| `8aec007`, 23, with a profiler running | **61.2 s** | **64.2 s** | **519 s** | **56 s** | 18, 36 ms |
| `8aec007`, 24, on those other machines | **61.5 s** | 56.7 s | 488 s | **57 s** | 15, 32 ms |

## What a weak tablet does first, and what the depot was reading

At full size with half a core, uploads ended only after 27 to 37 s, and a fifth of the depot's CPU was its sessions reading RocksDB.

**Own rows first.** A tablet merged each of its mates' first small steps by itself while it was encoding its own large one, for which seven links were waiting. It now begins no large merge while it encodes (`apply/rush.rs`), and those steps go in one merge.
These are the seconds from link-up until the depot had the large steps, with `week-end --regions 1 --scale 0.4 --table-scale 0.01 --link-scale 0.4 --weak 0.3 --seed 8`, run in turn on four cores and stopped there. The link needs about 7.5 s.

| | the first | the last |
| --- | --- | --- |
| Before | 11.9, 11.7 | 14.9, 15.0 |
| With this and [the pacing](return.md#brought-back) | 8.7, 9.1 | 11.1, 11.2 (of seven that the log's filter found) |

Those tablets were short of CPU to the end, so the slowest was no sooner: 72 s before and 76 s after, the second beside other work. It pays only once a tablet can keep up with its link.

**Heads.** We first took the depot's reads for rows that had missed their relays, and then for the count of features. But relays carried 99% of that run, and the count is in memory.
Call graphs with 75 small tablets showed look-ups of heads, in three quarters of the samples that read a key. Each commit of `--stall` emptied the cache of positions, and the judge and every session then read each staged lane again.
`staging/positions.rs` now keeps those that have not changed. The gain shows only with the files of a full-size run, and was not measured.
