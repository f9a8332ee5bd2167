# What a row costs a depot

**Problem.** With 75 tablets back from a week, the depot had all 22.5M rows after 236 s against a target of 150, and its eight cores
were busy throughout: 86 µs for each row. A profile by thread said where.

| | `c5b1723` | after this page and [relaying](scale.md) |
| --- | --- | --- |
| decoding, reading and encoding for the mates, QUIC | 720 s | 240 s |
| compaction | 710 s | 310 s, with six publishes put off |
| merging and writing files | 330 s | 340 s |
| jemalloc giving memory back | 90 s | 30 s |
| the conflict checker | 90 s | 60 s |

So the merge itself, which we had expected to tune, was a sixth of it. The runs on this page are single ones, on the same eleven virtual
machines with seed 1. [docs/benchmarks.md](../docs/benchmarks.md) has the final ones.

| | `shift-end`: depot, slowest tablet | `week-end`: depot, slowest tablet | depot's CPU in `week-end` |
| --- | --- | --- | --- |
| `c5b1723` | 20.3, 29.0 s | 236, 262 s | 1,938 s |
| LZ4, a rush of six publishes, scans for neighbours, memory kept | 16.8, 28.7 s | | |
| and relaying (`d403e5b`) | 18.5, 12.9 s | 145, 84 s | 996 s |
| twelve publishes, and the last two points below (`07f0363`; rows not checked, as the disk filled) | | 105, 72 s | 708 s |

## Compaction rewrote each row about five times

RocksDB's tiered compaction counts each file in level 0 as a tier. A publish writes eight files side by side, so every single one
reached the trigger, was rewritten at once, and was then merged again with each later one.

- *Landing a publish in a level of its own* would make it one tier. RocksDB does that only if nothing above overlaps it, and the commits
  that go on meanwhile always do. Moving their file down first needs a call that the C interface lacks. Not built.
- *One file for each publish* is one tier too, but takes one thread five seconds to write. Reasoned, not tried.
- *A low priority for compaction* gave 4 s in an earlier trial. But a compaction thread takes RocksDB's mutex, and commits would wait for it
  to be given a core again. Not built.
- **A rush** (`store/src/rocks/deferred_compaction.rs`): while large merges follow one another, the trigger is raised to the files of twelve publishes, and it comes down
  three seconds after the last.

What a rush costs: the work is not gone, only less of it is repeated, and **the rest is done after the clock has stopped**. Reads look at
more files meanwhile. A local COPY does not start one, since its constraint checks read the indexes.

A wrong turn: we first made the usual pace eager too (tiers merged when within 50% of one another, up to 16 of them). Loading 40M rows then
took 306 s rather than 204. With 20% and 8 tiers it is as before.

## Snappy was built slow

Decompressing was a fifth of a tablet's CPU. The binding compiles Snappy without any of its configuration, so it has no fast paths. We had
ruled LZ4 out because its xxhash symbols clashed with those of PostgreSQL's parser. Tried again, every binary linked, but only by luck:
it depends on the order of the two libraries, which a new `use` can change. `syntax/src/lib.rs` now fixes that order. LZ4's files are the same size, 4.9 GB for the depot. On the tablets' host, decompressing for the conflict checker fell from 28 s
to 7.

## Smaller things

- **New rows were looked for in every tier, twice** (among rows and among graves). Rows that were inserted together have neighbouring ids,
  so one short scan now answers for hundreds (`lookup.rs`). Not measured by itself.
- **RocksDB told the system to forget each published file**, so the next reader waited for the disk. The C interface cannot turn that off,
  so the binary ignores the advice (`page_cache.rs`). Reading the files back ahead of time was written first, and does the same at the
  price of the reads.
- **jemalloc** gave memory back after two seconds, which suits a tablet. The time now follows `--cache-mb`.
- Rows are written out as soon as they are merged, rather than in a second pass over a chunk that no longer fits the processor's cache.

What is left is flat: no function has more than 3% of the depot's time. The next step would be fewer keys, of which a new row has about five.
