# Compaction in a burst, and a short way for plain rows

**Problem.** [The first round](merge-cpu.md) missed its targets: 8 µs an item in `replay`, and 13 µs and 240 bytes on a tablet. At `8bd4d744`, a full-size `week-end` spent 38% of the depot's CPU
on merging and 19% on compaction. A tablet spent 32% on compaction, much of it while it was still merging. **The targets are still missed, and no redesign of the format was built.**

## Method

The recording is `replay --scale 0.25 --uploads 8 --regions 1`, 634,000 items. Each run began from a copy of one restored and settled folder, in tmpfs, on three cores of a machine with a load of 40 to 120.
Builds were incremental. Old and new ran at the same time, three times, and the figures of a row are in pairs by their order. Rows were not checked in these runs.
`replay` used to count indexing the restored history, about 1.7 µs an item on the depot. It no longer does, before or after.

## What each change gained

| | | before | after |
| --- | --- | --- | --- |
| Plain rows; depot, `--together 8` | CPU to merge, s | 4.76, 5.84, 5.79 | 4.69, 5.00, 5.32 |
| | µs an item until quiet | 12.2, 13.8, 14.0 | 12.2, 12.3, 13.5 |
| Plain rows; `--tablet --step 8200 --together 8` | CPU to merge, s | 7.33, 6.84, 7.80 | 7.17, 6.61, 7.08 |
| | µs an item until quiet | 17.3, 16.4, 18.2 | 16.9, 16.6, 16.9 |
| Gathering, with the memory for runs; `--tablet --step 8200` | CPU until all shows, s | 13.7, 12.6, 11.8 | 11.7, 11.1, 10.7 |
| | µs an item until quiet | 25.4, 23.5, 22.6 | 26.1, 23.7, 22.7 |

The bytes written did not change: 440 an item with eight steps together, and 600 with one.

**Plain rows** skip the sieve, forwarding, and the keys of moves and tombstones. They are joined by the one `Document::join`, and a property test compares the two ways.
The profile promised a seventh of the merge, and they gave half of that. Our guess is that the cache misses only moved to the next function that touches the cells.
A small commit takes the short way too. A transaction of two rows cost its node 406, 497 and 405 µs of CPU with it, and 409, 485 and 395 without.

**Gathering** saves no CPU. It moves compaction to after the last merge. Once its trigger was reached, RocksDB took in each older tier that was no larger than the newer ones together.
A crew's week is about as large as a tablet's tiers, so that could be the whole database. Now a burst of up to 24 merges is not compacted. A longer one sets the least and the greatest width of a compaction to the
number of its new files, so each is rewritten once. `CompactFiles` would say that directly, but the Rust binding lacks it.

It costs queries that miss the page cache. Beginning an index scan took 25 µs after ten merges and 48 after eighty, against 4 to 5 once they were compacted, in one run each. That was not timed under the old rule.
A small merge once took 7 s to prepare just after a burst. The limit on files fell back with the pace, so it probably waited for the whole compaction. The limit now stays until the files are gone.

**Memory for runs.** At full size 3 GB of waiting batches took all of it, so each merge spilt its own 800 MB too. Batches now leave half, and runs get what the memtables cannot use of their quarter.
That is 2.8 GB rather than 1 with `--cache-mb 8192`. This recording is too small to show a gain from it.

## Where the rest goes

Shares of the CPU until quiet, from one profile each before these changes. The depot's has the start-up taken out.

| | depot, one merge | tablet, ten merges |
| --- | --- | --- |
| compaction | 28% | 21% |
| reading stored rows | 6% | 18% |
| packing and writing files | 12% | 12% |
| deriving entries | 8% | 7% |
| hashes and sums | 6% | 6% |
| looking for conflicts | 8% | 5% |
| decoding, cloning, comparing and encoding documents | 5% | 5% |
| the join itself | 1% | 1% |

## Redesigns that were weighed and not built

All are reasoned from those profiles.

| option | at best | why not |
| --- | --- | --- |
| Many index entries to one key | 1 µs on the depot, 2 on a tablet | A merge writes only three keys an item. Items have fixed buckets, but users' keys need a directory of boundaries that splits. A step's entries would be about one to a bucket, and each unique check would lose its Bloom filter and fold operands. |
| Joining encoded rows, with no `Document` | 6% | The history, kept cells and every derived entry read a `Document`, so each would need a second definition. |
| No look-up where a change touches no indexed column | 3 µs on a tablet | An update shrinks an older item, whose old hash must leave the fingerprint. That takes the stored row, and so do the history and lost updates. |
| Packs made directly for new rows | 2% | Catching up with commits looks staged rows up one by one. |
| Sparing the old tiers after a burst too | 2 µs and 200 bytes on a tablet | The next few flushes would set off the whole compaction anyway, so it would only hide the work from `replay`. |

Larger merges remain the one large gain: a tablet takes 23 µs an item in 80 merges, 17 in ten and 14 in one.

## What a burst takes of the disk

A depot updated every row of a table of 21 MB again and again, and a tablet merged each update. In one run each, with room to spare, the tablet's folder reached 193 MB in 40 merges before gathering, and 341 MB with it.
It was 370 MB after 47, since each gathering leaves one more copy. On a disk of 130 MB both builds stayed under 75 MB and refused no write in 60 merges.
With a twentieth of the rows in each update and a disk of five times the folder, both restarted once to compact by levels.
