# The CPU of merging

**Problem.** `replay` took 16 µs an item against a target of 8, and a tablet wrote about 500 bytes for each against 240. [Steps](steps.md) then made most of a tablet's merges
medium ones, which cost twice as much. **The targets are still missed.** This round gained about a sixth in `replay`, and a quarter in COPY.

All runs were on three cores of a busy virtual machine, with incremental builds. The same binary varies by a fifth, so before and after ran at the same time or in turn.
The recording is `replay --scale 0.25 --uploads 8 --regions 1`: one crew's 634,000 items, half of them inserts, into a tablet of 1M rows or a depot of 10M.
Each run began from a copy of one restored folder. Rows were checked in one run of the new code, with `--tablet --step 32000`.

[A second round](merge-bursts.md) replaced the rule for how many files pile up, and weighed the redesigns that this page ends with.

## Results

"Before" is `5bdfa5ea`, the first commit with steps. "After" is `874907f1`, which also has others' changes, among them the depot's history of merges. The runs of a row are in pairs, by their order.

| CPU until quiet | before | after | bytes written for each item |
| --- | --- | --- | --- |
| depot, `--together 4`, µs an item | 16.8, 15.8, 19.0 | 13.1, 14.1, 16.4 | 323 to 318-331; 233-266 without the history |
| tablet, `--together 8` | 18.1, 14.9, 14.8 | 15.4, 12.7, 12.1 | 589 to 566 |
| tablet, `--step 8200`, which is as sparse as 32,000 at full size | 30.3, 32.0, 31.1 | 24.9, 28.7, 25.3 | 730 to 605 |
| tablet, `--step 2000`, one run | 37.2 | 33.9 | 963 to 970 |
| restoring the tablet, in seconds | 9.4, 8.6, 9.5 | 7.0, 7.4, 8.3 | |
| one COPY of 1M rows with a primary key: CPU; time | 11.2, 11.5, 12.0; 8.9, 8.8, 9.7 | 8.6, 8.6, 9.3; 6.8, 6.4, 7.3 | |
| `return --scale 0.5 --table-scale 0.03`, both nodes, one run: CPU; time | 8.5; 6.3 | 5.9; 6.7 | |

Each of the tablet's figures includes one compaction of its whole database, about 4 µs and 270 bytes an item. A restore leaves tiers of equal size, and the week tips them over.

A crew of eight real tablets with half a week each (`week-end --regions 1 --scale 0.5 --table-scale 0.03`) ran once, with all nine nodes on the three cores. Every answer was right.
The largest tablet took 334 MB, and until quiet the depot spent 20 µs on each row and the busiest tablet 27 on each of its mates'. In `return` the tablet's peak rose from 302 to 352 MB, in one run each. We did not find which change did that.

## What each change gained

A change of 1% cannot be timed on such a machine. These are shares of the profile before and after, and only the first four changes were also timed by themselves, together.
They took the depot from 17.0 to 13.2 µs, and the steps from 29.9 to 27.6.

| change | share before | after | what it costs |
| --- | --- | --- | --- |
| Runs stay in memory while an eighth of `--cache-mb` has room, and are copied once rather than three times. | 10% for making runs on the depot | 6% | Sort buffers are half as large, so a first copy has twice the runs. |
| A record is encoded straight into its output. | 4.6% | 2.1% | |
| Rows stay encoded until their turn. A chunk's documents took ten times its bytes, and had left the processor's cache by then. | 1.3% for the first function to touch them | 0.3% or less | |
| The filter of staged rows, and the set of filled positions, are sparse maps of words. Each spool used to zero a megabyte. | 2%, and page faults in each step | under 1% | |
| A local insert does not read a head. | 6% of COPY | 0 | |
| A transaction's ascending index entries stay out of its tree. | 8% of COPY | 2.6% | Keys in no order gain nothing. |
| Two empty vectors are not compared with `memcmp`, which is slow on their dangling pointers. | 0.8% | not profiled | |
| Steps let 16 files pile up rather than 64, from 8,192 items on, and those have filters of 16 bits a key. | see below | | 0.75 bytes of memory for each key of a burst |
| A sender reads up to 16,384 items' rows together rather than 256. | All look-ups were 28% of `return`. | not profiled | Up to 4 MB for each sender |
| Notes are sorted by the fronts of their keys, and a depot takes up to 3.2M at once. | 2.5% for sorting | not profiled | An eighth of the cache while it checks |

## Steps are dear because their updates are scattered

Reading old rows is 7% of one large merge, and a quarter to a third of steps. A step of 8,000 items updates rows in 2,300 of the tablet's 15,600 packs, so it reads a pack for nearly each row.
A large merge reads each pack once for about twenty. These are single runs with `--step 8000`, after the first four changes.

| option | µs | bytes | |
| --- | --- | --- | --- |
| Compact at the usual pace | 27.6 | 714 | It rewrites the same rows several times. |
| The same, but never fewer than four tiers | 27.2 | 707 | |
| **Let 16 files pile up** | 26.4 | 604 | Chosen. The differences in CPU are near the noise. |
| 32 | 28.2 | 537 | |
| 64, as steps of over 20,000 items did | 30.4 | 488 | Look-ups were then 41% of all. We had expected this to win. |
| A cache of the rows that recent steps wrote | | | Not built. Only 16% of updates are of a row from the last eight steps, and 26% from the last sixteen. |
| Merge four steps together | 20.5 | 464 | Not built, though it is the largest gain left. See below. |

A tablet that is short of CPU already merges the steps that have queued together. To make an idle one wait would save a quarter of its CPU, but its last merge would then be larger,
and end about half a second later (reasoned). That is the main job's number. It would cost nothing if a tablet knew how much is still to come, which relayed steps do not say.

## What else lost

- **Tuning, again.** Blocks of 16 kB gave 13.5 µs and LZ4 with an acceleration of 8 gave 14.1, against 14.0, in one run each.
- **A separate path for new rows** was not built. Such a row joins nothing, and decoding, sifting and encoding it again are about a tenth of a restore. Deriving entries, hashing and RocksDB's writer are the rest, and
  a second path would still do those. Spilling is a further fifth, of which packing rows before they are spilt could save half.
- **Hashing many items at once** would save under 2%, since BLAKE3's batches take only whole blocks.
- **A level of its own for each merge** still fails on the file that commits leave in level 0.

## What is left

The depot's profile is flat: writing files 12%, looking for conflicts 11%, deriving entries 10%, old rows 9%, compaction 9%, sorting 7% and hashing 7%. Writing, compacting and the search for conflicts are RocksDB's work
for each key, so the next redesign is many index entries to one key. That changes the format, the filters and the page cache. In COPY, a fifth of the time is the lock on each new key.

A start reads backwards through all cleared notes that compaction has yet to drop. That took 0.7 s after a restore of 10M rows.

Why `return` took 35% more CPU than 0.3.0 was not found, since 0.3.0 was not profiled. Kept cells were 1.2% of it, and the index of lost updates under 1%.
