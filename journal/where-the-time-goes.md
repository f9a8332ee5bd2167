# Where the main job's time goes

**Question.** With 75 tablets of half a core each and a depot of 40M rows, what does the slowest tablet wait for: its link, its own CPU, its disk or the depot?
One machine cannot say. The tablets' shares come to 38 cores and the depot needs 8. Eleven machines of 8 cores are the fewest that give the depot its own and each region's crew one.

**Answer.** For its own CPU. That is now a third less than in 0.5.0, and the slowest tablet takes 1.4 to 1.6 times what its link needs. [The last table](#the-table-for-070) is the current one.

## The limit

A tablet in a crew of eight is owed 2.1M rows, over 5 Mbit/s.

| limit | how it is counted | s |
| --- | --- | --- |
| The link, with today's bytes | 29.5 MB, measured on the busiest link | 47 |
| The link, with 12 bytes a row | reasoned; the data's own entropy would allow 35 | 40 |
| Half a core | 2.1 µs a row, the roofline in [segments](segments.md) | 9 |

So the link is the limit, and a tablet reaches it at 10 µs a row.

## The table

All runs are `week-end --stall --weak --seed 301` at full size, and every row was right in each. [The lab's page](../docs/lab.md#where-the-time-goes) defines the figures.
Each machine compressed the same bytes on all its cores in 0.36 to 0.44 s, and an fsync took 0.12 to 0.47 ms. Three times are those of half of the tablets, of 90% and of the last.

| | before, 31d78afb | the same again | segments, ec6e222c | the same, pinned | with the merge's and the uploads' changes, pinned |
| --- | --- | --- | --- | --- | --- |
| Cores that a tablet sees | 8 | 8 | 8 | 2 | 2 |
| **The slowest tablet, s** | **176** | **174** | **114** | **94** | **100** |
| Over the link's 47 s | 3.7 | 3.7 | 2.4 | 2.0 | 2.1 |
| Download began, s | 1.4, 1.7, 3.9 | 1.5, 1.8, 4.0 | 1.8, 2.0, 4.1 | 1.8, 2.0, 4.3 | 1.6, 2.0, 4.2 |
| Upload ended, s | 27, 34, 37 | 25, 31, 38 | 24, 27, 31 | 20, 22, 25 | 15, 22, 25 |
| Download ended, s | 133, 155, 169 | 130, 146, 153 | 94, 106, 112 | 59, 80, 91 | 52, 71, 93 |
| Shows all, s | 149, 169, 176 | 146, 158, 174 | 99, 112, 114 | 80, 88, 94 | 72, 95, 100 |
| The long tail, s | 7 | 16 | 2 | 6 | 5 |
| Tablets computing, % | 94 | 94 | 92 | 96 | 97 |
| Their links busy, % | 31 | 32 | 47 | 57 | 60 |
| On disk, % | 0.2 | 0.3 | 0.5 | 0.6 | 0.4 |
| Waiting for the depot, before and during the download, % | 5.3 | 4.9 | 5.5 | 2.2 | 1.9 |
| The median tablet's µs a row; the last one's | 41; 41 | 40; 41 | 27; 27 | 22; 22 | 17; 23 |
| The depot shows all, s | 93 | 72 | 63 | 64 | 69 |
| The depot computing; on disk, % | 75; 6 | 73; 5 | 72; 8 | 74; 8 | 80; 8 |
| Its µs a row; until quiet | 38; 50 | 33; 41 | 23; 25 | 21; 25 | 27; 32 |
| Its commits: median; p99, ms | 5.8; 43 | 5.0; 22 | | 6.0; 38 | |
| The largest tablet, MB | 439 | 434 | 376 | 333 | 335 |

All but the first run had a profiler on one to three tablets. The folders of the last three were upgraded from those of the first two. In the first two the depot restarted for its small disk after the clock had stopped.

**Why the last were last.** In four runs, more work: a crew of eight is owed a sixth more than a crew of seven, and a row cost the last tablet what it cost the median one.
In the fifth both were owed the same, and the last spent 38% more CPU on it. We take that for a machine that was slower just then, since the depot's rows cost 28% more in the same run. The test of CPU just afterwards did not show it.

## Against 0.5.0

A twelfth machine held the other release's depot, since no disk there has room for two. Each release set its own folders up, with seed 302, and tablets were pinned. This is the first pair, and the new run's rows had not yet been checked.

| | 0.5.0 | caf5ed89 |
| --- | --- | --- |
| Shows all, s | 100, 119, **122** | 83, 97, **110** |
| The median tablet's µs a row; the last one's | 28; 29 | 19; 30 |
| The worst tablet's, until quiet | 56 | 40 |
| The depot shows all, s | 83 | 69 |
| Its µs a row; until quiet | 31; 47 | 28; 31 |
| A tablet's small commits: p99; the slowest, ms | 106; 141 | 116; **226** |

So the median tablet gains 30% for each row, and the slowest only a tenth in time. It was owed less than the median one, and spent half as much again on each row. We have not shown that its machine was the cause.

All three pairs, with every row right in each: the slowest took 121.9, 119.8 and 120.5 s with 0.5.0, and 110.3, 91.9 and 117.0 with `caf5ed89`. **The depot's commits got slower:** their p99 was 26, 50 and 42 ms, against 36, 184 and 516.
[The likely cause](depot-work.md) has been removed.

## What a tablet computes

In the last run of the first table, of the CPU until its rows were visible:

| | % |
| --- | --- |
| Joining rows and deriving their items, index entries, kept cells and history | 42 |
| Decoding | 17 |
| Reading and encoding its own week, which is a seventh as many rows | 10 |
| Looking up the old rows | 8 |
| Writing index entries and items into RocksDB's files | 7 |
| Staging the decoded rows, which encodes, sorts and spills them | 6 |
| The rest | 10 |

As much again follows once they are visible: compaction of index entries, the rewrite of segments, and the removal of cuts.

## What stands in the way

No stage is large any more, so no single change gives the next half. Rows still pass through `Document` three times: when they are decoded and staged, joined, and written.
The [study's](segments.md) flat cells and packed index runs, which took 4.9 µs a row, are not built. Half of the tablets have their bytes at 52 s, so the network and the depot are not in the way yet.
The depot will be next: it needs 21 µs a row on six busy cores, and shows all only after 63 s.

## Hotspots

| `--hotspots --weak`, one run each | slowest, s | half, s | µs a row on the worst tablet | copies uploaded | GB on hotspots | largest tablet, MB |
| --- | --- | --- | --- | --- | --- | --- |
| Before, 8 cores seen | 293 | 208 | 81 | 1.5 | 3.3 | **687**, which fails the run |
| With [their fixes](hotspots.md) and segments, pinned | 108 | 83 | 29 | 1.06 | 2.2 | 407 |

So a hotspot is still a little slower than none, for a tablet that encodes its week for its mates too. It might encode it only once if its uploads took the steps that its mates are sent, for about a tenth more bytes. That is untried.
In the second run the depot restarted once, for its small disk.

## Wrong turns

- **The first run on segments took 244 s.** It upgraded its folders just before the clock started. The deleted packs were still in RocksDB's files, the depot's disk ran short, and it restarted after 88 s.
  The upgrade now compacts them away. Which of those cost what was not separated.
- **We left the tablets unpinned at first**, by mistake. That showed a real cost, since a rugged tablet also has eight slow cores: a fifth more CPU with segments. Each thread gets a smaller sort buffer, and the allocator had more arenas.
  Only the arenas have been changed, and that case was not timed again.
- The upgrade of the depot's 40M rows took 121 s, and a tablet's 4M took 25 s with eight upgrading on one machine.

## The table for 0.7.0

The questions were why the depot's commits had got slower at full size, and what the later changes gain there. That again took eleven machines, and a twelfth for 0.5.0's depot. The troubled scenarios had twelve more, so as to run at the same time,
and `monday` had [twenty](monday.md#what-one-machine-leaves-open). [Another page](benchmark-runs-0.7.md) has those runs.

These are all of `week-end --stall --weak --seed 401`, and every row was right in each. The last six took turns. 0.5.0's depot restarted once in each of its runs, for its small disk, and is checked afterwards.
The machines' test of CPU gave 0.49 to 1.00 s, and the two depots' 0.53 to 0.99. The limit is the link's 47 s, as counted above.

| | 0.5.0 | `91728d2f`, profiled | 0.5.0 | `d9baf33e` | 0.5.0 | `d9baf33e` | 0.5.0 | `d9baf33e` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **The slowest tablet, s** | 98 | 81 | 117 | **73** | 101 | **70** | 96 | **64** |
| Over the limit | 2.1 | 1.7 | 2.5 | 1.6 | 2.1 | 1.5 | 2.0 | 1.4 |
| Download began: half, 90%, last | 1, 2, 4 | 2, 2, 4 | 2, 3, 4 | 1, 2, 4 | 1, 2, 4 | 2, 2, 4 | 1, 2, 3 | 1, 2, 4 |
| Upload ended | 17, 21, 23 | 16, 19, 21 | 18, 27, 41 | 12, 16, 19 | 17, 20, 25 | 12, 19, 20 | 17, 20, 23 | 11, 14, 16 |
| Download ended | 55, 72, 90 | 54, 66, 75 | 59, 76, 90 | 50, 56, 72 | 55, 72, 95 | 51, 55, 70 | 55, 69, 79 | 49, 52, 62 |
| Shows all | 86, 92, 98 | 69, 75, 81 | 88, 112, 117 | 60, 69, 73 | 85, 94, 101 | 59, 67, 70 | 82, 90, 96 | 55, 63, 64 |
| Tablets computing; links busy, % | 97; 54 | 97; 68 | 97; 49 | 96; 72 | 97; 54 | 94; 74 | 97; 56 | 93; 79 |
| On disk; waiting for the depot, % | 0.6; 1.6 | 0.4; 2.1 | 3.7; 1.8 | 1.1; 2.2 | 0.4; 1.7 | 0.5; 2.8 | 0.5; 1.8 | 0.5; 2.6 |
| µs a row: the median tablet; the last | 20; 23 | 16; 19 | 24; 27 | 17; 17 | 20; 24 | 16; 17 | 19; 23 | 13; 15 |
| The worst tablet's, until quiet | 49 | 27 | 49 | 25 | 52 | 24 | 47 | 24 |
| The depot shows all, s | 62 | 54 | 61 | 45 | 60 | 51 | 64 | 41 |
| Its µs a row; until quiet | 23; 31 | 20; 23 | 25; 32 | 18; 21 | 23; 32 | 18; 23 | 24; 33 | 16; 20 |
| Its commits: median; p99, ms | 5.7; 28 | 5.6; 44 | 5.0; 25 | 5.3; 29 | 5.2; 24 | 8.5; 47 | 6.6; 58 | 5.5; 27 |

One more run, of an incremental build with only [the depot's changes](depot-work.md), took 78 s, with a p99 of 60 ms. The long stalls of the depot's commits did not come back, even before their fix. These depots began with 19 GB free, and the earlier ones with less.

**Why the last were last.** Each was in a crew of eight, and so was owed a sixth more than one in a crew of seven. It also spent 4 to 18% more on a row than the median tablet, which we put down to its machine. The tail after 90% is 2 to 4 s.

**What stands in the way now.** The slowest tablet needs 11 µs a row to reach its link, and takes 15 to 17. Counting showed that [a merge does nothing twice](merge-work.md), and neither does [decoding](wire-cpu.md). Each of those gained about a twentieth of a tablet's CPU in small runs.
What is left is spread over look-ups, deriving, sorting, hashing and decoding, none of them over an eighth. Flat rows and packed index runs are reasoned to save about 1 µs each, which would still not be enough.
With two cores the slowest takes 53 s, so the last 9 s to the target are the link's bytes and the start.

## The questions for 0.8.0

1. Where does `failover --week --weak` spend its time at full size, where it has never been run? One crew on one machine does not show what 75 tablets cost the surviving depot.
   That takes twelve machines of 8 cores: one for each depot, and one for each crew.
2. What do the changes gain at full size, in that scenario and in `week-end --stall --weak`? The second takes eleven more machines, so that both can run at once.
3. Is any of 3,000 tablets late in the wide `monday --weak --ageing`? That takes twenty, [as before](monday.md#what-one-machine-leaves-open).
