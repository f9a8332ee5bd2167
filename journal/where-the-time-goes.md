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

## The tables for 0.8.0

The builds are named by letters. Each column is one run, and they stand in the order in which they ran. The folders of A to E were upgraded from those of 0.7.0. No node restarted.

| | commit | what it adds |
| --- | --- | --- |
| A | `da9a127d` | The first fixes of bugs, and no work on speed |
| B | `e59c64eb` | The first changes to [periods](period-costs.md), [decoding](decoding-first.md) and [two depots](two-depots.md) |
| C | `bf7cbbb7` | Those to merges, the commit lock and room |
| D | `b2273f85` | The later changes to all of these |
| E | `66979a22` | RocksDB writes its files out as it goes (`strict_bytes_per_sync`) |

The limit is the link floor: the bytes that the slowest tablet must move, over its link's rate. A phase's three figures are the seconds at which half, 90% and all of the tablets had ended it.
The shares of time are measured up to the 90%. The test of CPU ran on every machine just before each run, and less is faster.

### `failover --week --weak --seed 801`, on twelve machines

| | 0.7.0 | A | B | 0.7.0 | C | D | 0.7.0 | D | E | E | E |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **The slowest tablet, s** | **100** | **96** | **91** | **93** | **76** | **140** | **170** | **82** | **85** | **117** | **71** |
| The test of CPU, ms: its machine; the median; the depot's | 286; 222; 220 | 293; 243; 192 | 264; 248; 231 | 312; 244; 189 | 252; 247; 226 | 215; 237; 572 | 248; 248; 284 | 324; 228; 222 | 232; 217; 198 | 262; 236; 308 | 327; 226; 241 |
| The slowest of the median crew, s | 83 | 78 | 73 | 78 | 70 | 92 | 118 | 68 | 68 | 75 | 65 |
| The link floor, s; MB up | 57; 520 | 51; 394 | 50; 341 | 47; 437 | 50; 339 | 64; 493 | 49; 520 | 50; 339 | 50; 337 | 49; 357 | 50; 339 |
| Upload ended | 30, 45, 61 | 17, 32, 40 | 17, 18, 18 | 29, 47, 48 | 17, 18, 19 | 30, 50, 54 | 32, 47, 64 | 17, 18, 18 | 17, 17, 19 | 18, 30, 37 | 17, 18, 19 |
| Download ended | 68, 79, 81 | 64, 68, 79 | 56, 60, 64 | 59, 67, 71 | 54, 59, 63 | 74, 114, 129 | 98, 118, 145 | 53, 59, 61 | 53, 60, 62 | 58, 100, 102 | 54, 59, 61 |
| Shows all | 79, 92, 100 | 77, 85, 96 | 72, 84, 91 | 73, 85, 93 | 64, 73, 76 | 84, 130, 140 | 103, 124, 170 | 65, 72, 82 | 69, 76, 85 | 71, 112, 117 | 63, 70, 71 |
| Tablets computing; links busy, % | 89; 61 | 92; 62 | 94; 62 | 93; 63 | 94; 68 | 79; 52 | 84; 48 | 92; 70 | 93; 68 | 85; 58 | 91; 72 |
| On disk; waiting for the depot, % | 2.5; 3.7 | 1.8; 3.0 | 0.8; 2.6 | 2.0; 2.9 | 1.1; 3.0 | 1.0; 14.5 | 3.1; 8.8 | 1.8; 3.0 | 1.7; 2.8 | 1.8; 11.2 | 1.1; 3.5 |
| µs a row: the median tablet; the last | 17; 23 | 17; 21 | 20; 25 | 18; 26 | 14; 17 | 22; 20 | 22; 19 | 14; 22 | 16; 18 | 16; 21 | 16; 16 |
| The largest tablet, MB | 408 | 300 | 275 | 393 | 274 | 317 | 420 | 276 | 273 | 311 | 272 |
| The depot: shows all, s; µs a row; GB | 64; 24; 6.5 | 53; 23; 4.7 | 60; 19; 3.2 | 50; 20; 6.7 | 46; 18; 2.9 | 130; 21; 3.0 | 114; 41; 7.9 | 44; 18; 3.0 | 44; 18; 3.0 | 74; 22; 2.9 | 53; 17; 3.1 |

Every row was right in each. One more run of C, with huge pages on half of the tablets, took 83 s, and those tablets were no faster than the others.

**Why the last were last.** In the runs of 117, 140 and 170 s, the surviving depot was late itself, and tablets waited for it. Its machine had its three slowest tests in those runs, so it probably has little to spare. We did not profile it then.
In most others the last tablet's machine was slower than the median, and it spent more on a row. Two depots now cost a tablet no more for a row than one does, and the uploads are back at one copy.

### `week-end --stall --weak --seed 802`, on eleven machines

| | 0.7.0 | C | D | D | 0.7.0 | E | 0.7.0 | E |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **The slowest tablet, s** | **90** | **87** | **90** | **90** | **102** | **91** | **100** | **87** |
| The test of CPU, ms: its machine; the median; the depot's | 261; 254; 192 | 242; 269; 204 | 299; 249; 220 | 275; 236; 170 | 295; 258; 218 | 303; 245; 217 | 207; 247; 231 | 326; 235; 235 |
| The slowest of the median crew, s | 71 | 67 | 70 | 63 | 71 | 65 | 69 | 67 |
| The link floor, s; MB up | 47; 319 | 47; 320 | 47; 318 | 47; 318 | 48; 320 | 47; 318 | 48; 320 | 47; 318 |
| Upload ended | 13, 15, 20 | 12, 21, 22 | 14, 20, 23 | 12, 18, 20 | 15, 22, 25 | 12, 20, 22 | 14, 19, 22 | 13, 20, 23 |
| Download ended | 54, 68, 71 | 51, 73, 86 | 51, 66, 89 | 49, 67, 90 | 53, 72, 102 | 50, 53, 87 | 52, 72, 92 | 51, 65, 86 |
| Shows all | 69, 83, 90 | 66, 84, 87 | 67, 89, 90 | 62, 88, 90 | 69, 97, 102 | 64, 86, 91 | 67, 95, 100 | 66, 83, 87 |
| Tablets computing; links busy, % | 96; 64 | 96; 66 | 95; 66 | 95; 68 | 96; 63 | 96; 68 | 96; 63 | 94; 67 |
| On disk; waiting for the depot, % | 2.0; 2.2 | 0.9; 2.5 | 1.0; 2.7 | 0.5; 2.5 | 1.1; 2.4 | 1.4; 2.3 | 1.4; 2.4 | 0.6; 2.9 |
| µs a row: the median tablet; the last | 19; 21 | 18; 21 | 18; 21 | 15; 21 | 16; 24 | 15; 21 | 15; 28 | 15; 20 |
| The largest tablet, MB | 341 | 276 | 276 | 276 | 346 | 283 | 345 | 271 |
| The depot: shows all, s; µs a row; GB | 52; 22; 3.6 | 52; 20; 3.3 | 50; 18; 3.2 | 46; 20; 3.4 | 62; 24; 3.5 | 62; 21; 3.2 | 54; 24; 3.6 | 59; 21; 3.2 |
| Its commits: p99; the slowest, ms | 44; 339 | 1,441; 1,941 | 2,967; 3,652 | 8,540; 9,083 | 1,358; 1,439 | 387; 463 | 53; 219 | 147; 266 |

Every row was right in each, but for C's run, whose check we stopped.

**Why the last were last.** The slowest crew was nearly always that of one machine, which spent about a third more on a row than the median, whatever its test said. The median crew gains about 5 s.

**The depot's commits got far worse on the way,** and only these runs showed it. With fewer and larger merges, the compaction after the rush wrote 330 MB/s, and each commit's fsync queued behind it for seconds.
E has RocksDB wait for each part that it writes out. That is still worse than two of 0.7.0's three runs.

### The wide `monday --weak --ageing --absent-after 120 --table-scale 0.005 --seed 803`, on twenty machines

These machines were overloaded, with 30 to 280 runnable threads on 8 cores, so the figures do not compare with [0.7.0's](benchmark-runs-0.7.md). Here 0.7.0 still had about 40 tablets unfinished after 580 s, and we stopped it, unchecked.

| D, one run | tablets | over their target | median, s | slowest, s |
| --- | --- | --- | --- | --- |
| Visitors | 300 | 59 | 74 | 215 |
| Of the dead depot | 100 | 48 | 112 | 186 |
| Of two regions | 145 | 4 | 128 | 267 |
| Others | 2,455 | 273 | 58 | 222 |

A visitor uploaded 0.99 copies, and no kind of tablet more than 1.14. Every row was right on the tablets and the regional depots. The head office, which returns afterwards, had not caught up after twelve minutes, and we ended the run ([GLUT-1](bugs/GLUT-1-a-returning-head-office-only-judges.md)).

### One crew, on an idle machine of 32 cores

These are three runs of D, in which every row was right. 0.7.0 took turns with it, but we had set too short a time limit, and all three of its runs were cut off with no figures.

| | runs | target |
| --- | --- | --- |
| `failover --week --weak`: the slowest tablet, s | 69, 70, 70 | 60 |
| `week-end --stall --weak`: the same | 64, 70, 67 | 50 |
| With a quarter of a core | 109, 112, 113 | 80 |
| With fsyncs of 30 ms: the slowest small commit, ms | 240, 280, 256 | 160 |

### What stands in the way

While the depot keeps up, tablets compute for 92 to 96% of the time, and wait for it for 3%. The slowest needs about 10 µs a row to reach its link, and takes 17 to 22. [Merging is half of that](decoding-first.md), and is itself [spread thinly](merge-flat.md).
The next half needs rows that stay flat from the wire to the segment, and index entries that do not pass through RocksDB. Neither is built.
A build with a profile gains 8%. We did not take it, since the README's commands would need a binary profile that goes stale with every change.
