# Benchmark runs before 0.4.0

These are the figures that the manual gave on the way to 0.4.0. [The manual](../docs/benchmarks.md) has today's.

Each section says what ran, and on what. A target that is missed is in bold. All but the first two, `week-end` with 75 tablets and the small Monday were measured before the fixes in [journal/bugs/](bugs).

## Against the last release

`siding-lab return --table-scale 0.05 --seed 83` brings a whole week's 400,000 changed rows, between tables of a twentieth of the full size. It ran three times on each commit, in turn, on ten cores of a virtual machine.
Another fleet was being prepared on its other cores and its disk. Every answer was right.

| | target | 0.3.0 | `863fc8ea` |
| --- | --- | --- | --- |
| Seconds until in sync | 8 | 9.86, 9.52, 8.91 | **8.05, 8.68, 8.42** |
| The link floor | | 7.0 | 6.2 |
| Bytes for each changed row | 13 | 14.78, 14.78, 14.77 | 12.89, 12.87, 12.84 |
| The depot's CPU seconds | | 7.2, 6.1, 5.3 | 6.7, 8.5, 7.9 |
| The tablet's CPU seconds | | 6.7, 6.4, 4.9 | 5.6, 5.0, 6.2 |
| The tablet's peak memory, MB | 512 | 324, 318, 327 | 335, 343, 353 |

One crew of eight with a quarter of a week each (`week-end --stall --regions 1 --scale 0.25 --table-scale 0.05 --seed 83`) ran three times at `31768131`, on an idle machine with 32 cores and its folders in memory.
The slowest tablet took 14.5, 14.8 and 14.5 s, which is **1.3 times** its link floor of 11.2 s, where the target is 1.1. Until quiet the depot took 26 to 27 s of CPU, and a tablet at most 16 s and 302 MB. The depot's commits had a p99 of 7 to 9 ms.

## Against other systems

`baselines --table-scale 0.05` sends the 400,000 changed rows of `return` over `poor` by other means. It ran with seeds 83 and 84, on three cores of a busy machine, and the kernel's TCP used BBR. Every answer was right.

| | seconds | bytes for each changed row, with IP headers |
| --- | --- | --- |
| SQLite's patchsets through `zstd -15`, both ways at once | 22.2, 14.0 | 23.7, 23.8 |
| PostgreSQL 15's logical replication, all one way | 151, 151 | 242, 241 |

Neither merges. `return` is 18 times as fast as PostgreSQL, and **1.7 times** as fast as SQLite's better run, where the target is twice. SQLite's link floor is 11.2 s.

`writes --seconds 1 --seed 7` ran once on those cores. Each figure is the median of three turns' speeds, over PostgreSQL 15's.

| inserts, 1 client | inserts, 32 | TPC-B, 8 | TPC-B, 32 | one COPY |
| --- | --- | --- | --- | --- |
| 1.19, from turns of 0.8 to 2.4 | **0.31** | **0.51** | **0.46** | **0.41** |

## One tablet returns

Full size: a 4M-row tablet brings 300,000 changed rows to a 40M-row depot and is owed 100,000. Every answer was right in every run.

The latest runs are of plain `return` and `enrol` at about `9daf305` and at the earlier `f01b2e4`, in turn, with new seeds. Each seed had an
otherwise idle 8-core virtual machine, which both nodes and the driver shared. So the tablet was not held to 2 cores, which flatters `enrol`.

| | target | `9daf305`: seed 42; seed 43 | `f01b2e4`: seed 42; seed 43 |
| --- | --- | --- | --- |
| `return` on `poor`: seconds | no slower | 9.08, 9.36, 9.15; 9.38, 9.54, 9.12 | 9.56, 8.99, 9.33; 9.52, 9.21, 9.20 |
| its link floor | | 7.0 s | 7.0 s |
| bytes for each changed row | no more | 14.75 to 14.82 | 14.85 to 14.91 |
| the tablet's CPU, seconds | | 4.2, 5.5, 4.2; 3.9, 8.4, 9.3 | 11.6, 11.1, 11.9; 11.9, 11.5, 12.6 |
| the depot's | | 4.9 to 5.8 | 4.9 to 5.6 |
| the tablet's peak resident memory | 512 MB | 341 to 391 MB | 311 to 322 MB |
| `enrol` on `yard`: seconds | 13 | 12.6, 12.4, 12.6; 12.8, 12.3, **13.5** | 12.4, 11.8, 12.2; 12.2, **13.1**, 12.4 |

The times are level. The tablet's CPU varies threefold with the same code: `f01b2e4` took 3.9 s with another seed, probably because no compaction
fell due. **`enrol` is no faster than it was.** With the tablet held to 2 cores it last took 24 to 29 s, at `050812a`.

The runs below are older. They are all those of `return --stall --tenfold` and `enrol` with seed 11, which was not used for tuning: three at commit `c3c0ff6` and
three at the earlier `c5b1723`, in turn, each with its own `siding-lab`. They had an otherwise idle 32-core virtual machine, with the tablet
held to 2 cores and the depot to 8. Three small fixes to moves and roll calls came after `c3c0ff6`, and were not timed.

| | target | `c3c0ff6`: runs 1, 2, 3 | `c5b1723`: runs 1, 2, 3 |
| --- | --- | --- | --- |
| `return` on `poor`: time | 20 s | 10.17, 9.54, 9.34 s | 9.76, 9.75, 9.61 s |
| its link floor | | 7.21, 7.24, 7.22 s | 7.38, 7.39, 7.41 s |
| until the tablet shows all | | 3.8, 4.1, 4.2 s | 4.6, 4.6, 4.5 s |
| bytes for each changed row | 28 | 15.5, 15.5, 15.4 | 15.7, 15.8, 15.8 |
| share of them spent finding the difference | 1% | 0.04, 0.04, 0.03% | 0.03, 0.03, 0.03% |
| the tablet's commits meanwhile: p99 | 25 ms | 8.8, 8.5, 9.4 ms | 8.9, 10.6, 8.5 ms |
| their maximum | 100 ms | 10, 12, 10 ms | 13, 14, 13 ms |
| the depot's commits meanwhile: p99 | 25 ms | 9.2, 9.9, 9.5 ms | 8.2, 10.1, 7.5 ms |
| their maximum | 100 ms | 19, 30, 23 ms | 16, 20, 23 ms |
| the tablet's peak resident memory | 512 MB | 298, 294, 302 MB | 300, 302, 302 MB |
| the depot's | | 1,979, 2,015, 1,978 MB | 1,260, 1,263, 1,254 MB |
| the tablet's CPU | | 6.6, 6.9, 6.9 s | 11.4, 12.2, 11.4 s |
| the depot's | | 7.6, 9.0, 8.1 s | 8.5, 10.5, 8.7 s |
| the CPU of both, with tables a tenth of the size | | 14.9, 14.8, 16.7 s | 11.6, 15.8, 13.0 s |
| full size against that: bytes | 1.1x | 1.03, 1.03, 1.03x | 1.01, 1.01, 1.01x |
| time | 1.5x | 1.12, 1.07, 1.02x | 1.10, 1.05, 1.03x |
| CPU | 1.5x | 0.95, 1.08, 0.90x | **1.71**, 1.43, **1.54x** |
| `enrol` on `yard`, 4M rows | 60 s | 25.2, 25.8, 27.1 s | 24.8, 24.9, 26.7 s |
| its link floor | | 8.1 s | 8.3 s |

`c3c0ff6` meets every target in every run. The time is no better than it was, since the two ranges overlap and the link sets most of it.
What fell is the CPU, from a median of 20.1 s to 15.0, and `c5b1723` missed its target for that in two runs of three. Two things flatter
the new ratio. The small tables' median rose from 13.0 s to 14.9; against the old figure the ratio would be 1.15. And CPU is counted until
the clock stops, while compaction now waits for the end of a rush of merges, so some of the saving may be work that is only put off.
The depot takes 0.7 GB more memory. We did not profile that, nor the small tables' rise.

Three runs with seed 7 at the still earlier `cb90392` took 9.8, 9.7 and 10.3 s, with CPU ratios of **1.71**, 1.48 and **1.94**.

The other variants ran once each at full size, with seed 1, at commit `b5d6fa9`. Both nodes and the driver shared an 8-core virtual machine.

| | target | result |
| --- | --- | --- |
| `return` on `awful` | 1.6x the link floor | 41.8 s, 1.16x its floor of 36.2 s |
| `return` on `flapping` | 60 s; 1.3x the bytes of `poor` | 15.9 s; 1.21x. Chunks were then too large; after `fba2550`, with tables a tenth of the size, 12.8 s and 1.03x |
| `return --stall --conflicts --idle-transaction`, 4,032 rows in conflict | as for `return` | 9.4 s; 15.5 bytes a row; commit p99 12 ms, max 18 ms; 314 MB |
| `enrol` | 60 s | 12.7 s |
| `idle`, 100,000 past writers, one row differs | 10 KB; 3 round trips | 7.0 KB; 2.6 round trips |
| `idle`, the two agree | the same | 6.7 KB; 3.2 times the round trip until `siding.peers` says so, which is three and the work between them |
| `repair`, 1,000 rows lost | unasked, in 2 MB | 0.54 MB, 9.9 s |

Probing for the MTU has since added 2 KB to both `idle` figures: a smaller run gave 9.0 and 8.7 KB.

In all of those runs `--stall` had only small transactions. It now has some of 5,000 rows and of 2 MB too. These are three runs each of
`return --stall --table-scale 0.1`, in turn, on an otherwise idle virtual machine. Times are in milliseconds.

| | target | at `0123d0b` | at `98f1ea8` |
| --- | --- | --- | --- |
| small commits, the worse side: p99 | 25 | 19, 16, 18 | 16, 21, 18 |
| small commits, the worse side: slowest | 100 | 51, 29, 35 | 26, 35, 47 |
| 5,000 rows on the tablet: slowest (idle) | twice idle plus 100 | **378** (101), 242 (117), **396** (112) | **389** (126), 333 (126), 244 (104) |
| 2 MB on the tablet | the same | **842** (25), **820** (22), **714** (32) | 113 (33), 109 (24), 102 (22) |
| 5,000 rows on the depot | the same | 146 (141), **789** (90), 181 (107) | 140 (102), 205 (116), 134 (84) |
| 2 MB on the depot | the same | **477** (35), 45 (34), **909** (31) | 69 (36), 45 (31), 35 (36) |
| the resync, in seconds | | 10.3, 10.9, 10.8 | 10.6, 10.3, 10.5 |

[The journal](publishing.md#medium-commits) has every size, from `commit-sizes`.

## Photographs

These ran on one machine with 32 cores, unpinned, which other work kept at a load of 80 to 470. `photo-week` had a full week and all of its photographs, but
tables of a tenth of the size (`--table-scale 0.1`), so a depot of 4M rows. Seeds 2 to 4 kept their folders in memory, and ran side by side.

| `photo-week` | seed 1 | seeds 2 to 4, at a load of about 350 | target |
| --- | --- | --- | --- |
| The rows are in | 9.2 s | 13.7 to 16.6 s | |
| against `return`, run just before | 0.95x | 1.06 to 1.19x | 1.2x |
| The slowest commit to show behind the photographs | 565 ms | 271 to 276 ms | 1 s |
| The photographs' share of the link, from then on | 95.4% | 94.6 to 95.4% | 85% |
| The mate opens one, against its floor of 3.2 s | 1.29x | 1.24 to 1.30x | 1.5x |
| The tablet's peak resident memory | 367 MB | 375 to 400 MB | 512 MB |

The mate fetched only the photograph that it opened.

| `photo-patchy`, 35 MB, seeds 2 to 4 | ordinary values | attachments | target |
| --- | --- | --- | --- |
| The link's bytes, both ways, against the values | 1.13 to 1.14x | 1.14x | 1.2x |
| Time; the floor is 280 s, or 467 s with the outages | 539 to 557 s | 539 to 560 s | |

Seed 1 ran before connections outlived an outage, and took 1.17x and 1.18x, in 581 s and 606 s. Neither scenario has been run over TCP.

## Where UDP is blocked

`fallback --table-scale 0.03`: the whole difference of `return`, against tables of 3%, through tinyproxy beyond the slow link. The kernel's TCP used BBR.
The machine's 32 cores had a load of 130 to 350 from other work.

| seed | by UDP | UDP blocked | blocked half way | target |
| --- | --- | --- | --- | --- |
| 1 | 9.7 s | **16.8 s** | 13.0 s | 15.6 s |
| 2 | 10.3 s | 15.4 s | 13.6 s | 16.3 s |
| 3 | 9.1 s | **15.7 s** | 13.4 s | 14.9 s |

Three later runs, at a load of 40 to 90, all met the target: 13.6, 13.3 and 14.7 s with UDP blocked, and 13.7, 13.2 and 13.4 s half way, against 15.2, 14.6 and 14.8.

With UDP blocked throughout, the time includes finding by TCP a link that has been down for minutes. After an outage of seconds, at `--scale 0.1`, that case
took 0.9-1.6 s longer than UDP. Six earlier runs at full difference, when UDP itself took 10.2-13.7 s, had one miss: **17.1 s** against 16.5, half way. In those, going by TCP
took 3-4% more bytes.

What a quiet tablet costs on the TCP path was counted at its interface, both ways and with IP headers, for four minutes in one run each, on IPv4.

| the tablet | a day | target |
| --- | --- | --- |
| is idle and connected by TCP: directly, through tinyproxy, or behind nginx | 1.0-1.1 MB | 2 MB |
| the same, while UDP passes only small packets | **2.2 MB** | 2 MB |
| gets no answer at all | 7.8 MB | 10 MB |
| gets nginx's 502 from a `wss` peer | 3.6 MB | 10 MB |
| finds the depot's port closed, so that an ICMP error answers each probe | **11.2 MB**; **11.8 MB** with a proxy | 10 MB |

## Bad links, and a quiet tablet

These ran on a 32-core machine that other work had overloaded several times over, with small tables. So the counts are sound, and the times on `poor` are not.

| | target | `94e6311` | now: three runs |
| --- | --- | --- | --- |
| `return` on `patchy`: time that the link was up, over the floor | 1.4x | | 1.11x with a whole week; 1.16x and 1.20x with 0.3 of one |
| the same: bytes over a steady link's | 1.2x | | 1.04x; 1.03x, 1.04x |
| `return` on `dire`: time over the floor | 3x | | 1.68x, 1.74x, 1.85x (66-73 s) |
| `quiet`, idle: a day's bytes | 2 MB | 14 MB | 1.54 MB in each |
| `quiet`, cut off or unanswered: a day's bytes | 10 MB | 301 MB | 6.4 to 8.2 MB |
| `quiet`, idle: wake-ups a second | 2 | 9.6 | 0.72 to 0.79 |
| `quiet`, cut off or unanswered: wake-ups a second | 2 | 24 to 28 | 1.55 to 1.72 |
| `quiet`: from the link's return until a row shows | 2 s | up to 0.3 s | 0.3 to 0.7 s; 0.01 s if the system tells |

**Finding a link takes longer than it did.** A tablet with no connection waits 0.4 s for its next probe on average, and then a round trip for the answer, where it
used to wait 0.2 s. In four pairs of runs with only that and the resuming of transfers changed, `return` on `poor` took 0.0 to 1.0 s longer, 0.55 s on average. In three later pairs, which
also had faster merges, it took 0.5 to 1.6 s less. `idle` now takes **3.7 round trips** with one row, and took **5.7** in one run with none. `shift-end` was not run again.

## The baseline

Commit `9555fdd` is the first on which `return` ran from start to finish with right answers. It already took the cheap ranges first.
One run, seed 1, on `poor`, on a busy machine:

| depot / tablet rows | changed rows | time | link floor | bytes for each changed row | CPU, tablet + depot | tablet peak resident |
| --- | --- | --- | --- | --- | --- | --- |
| 4M / 0.4M | 40,000 | 1.88 s | 0.90 s | 19.0 | 1.2 + 0.7 s | 194 MB |

It could not bear the full size: loading the depot had slowed to 20,000 rows a second when we stopped it half way.

We meant to time it in turn with `cb90392`, on `return --stall --table-scale 0.1 --seed 7`. `cb90392` took 9.25, 9.18 and 9.30 s. The baseline
failed the check of its answers in all three runs, and in a fourth that we looked into, where one cell of one row had the wrong value. That cell
had been changed and changed back within one transaction, which the baseline did not count as a write; `2b17c22` cured that. There is
therefore no like-for-like time for the baseline with that seed.

## One node against PostgreSQL

By geometric mean, `local` runs at 1.67 to 1.77 times PostgreSQL 15's speed. **In one run of the three, one measure was under a half.**
These are the full size (4M rows, `--cache-mb 2048`, 2 s for each measure) with seed 23, which was not used for tuning, though the queries
were. They alternated with `c5b1723`, from before the [page cache](page-cache.md), on an 8-core virtual machine that the clients
shared. Every answer was right.

| speed, against PostgreSQL's | at `f42c920` | at `c5b1723` |
| --- | --- | --- |
| COPY, over several connections | 0.97, 0.91, 0.86 | 0.77, 0.78, 0.87 |
| look up a defect | 1.73, 1.97, 1.77 | 0.80, 0.77, 0.71 |
| an inspection's readings | 0.84, 0.79, 0.93 | 0.67, 0.65, 0.67 |
| a page of defects | 1.81, 1.83, 1.75 | 0.75, 0.74, 0.69 |
| a page of defects by time | 1.88, 1.73, 2.00 | 0.65, 0.63, 0.69 |
| latest readings | 2.10, 2.05, 1.96 | 0.66, 0.58, 0.55 |
| first and last inspection | 4.42, 4.26, 3.31 | 0.87, 0.89, 0.96 |
| work orders by their codes or their defect | 2.92, 2.91, 2.63 | 0.73, 0.78, 0.65 |
| a segment's defects (3 tables) | 2.98, 2.56, 2.99 | 0.78, 0.71, 0.82 |
| a work order's card (6 tables) | 7.93, 5.41, 7.62 | 1.37, 1.79, 1.40 |
| a route's repair costs (6 tables) | 1.52, 1.48, 1.57 | 0.22, 0.26, 0.26 |
| a route's segments with open defects | 1.70, 1.77, 1.72 | 0.22, 0.22, 0.22 |
| critical defects with no work order | 1.54, 1.46, 1.79 | 0.24, 0.26, 0.23 |
| each segment's last three inspections | 1.35, 1.25, 1.20 | 0.22, 0.25, 0.23 |
| each crew's three longest shifts | 1.26, 1.04, 0.99 | 0.72, 0.57, 0.71 |
| defects by month | 3.58, 4.72, 4.96 | 0.67, 0.61, 0.75 |
| a month's readings by route | 4.43, 4.53, 3.95 | 0.72, 0.70, 0.95 |
| hours by crew and month | 2.28, 2.23, 2.05 | 0.90, 0.66, 0.70 |
| segments with more than the average of critical defects | 6.46, 5.50, 5.50 | 0.20, 0.18, 0.20 |
| pgbench select-only, 1 client, simple | 1.67, 1.69, 1.85 | 0.67, 0.73, 0.68 |
| prepared | 2.08, 2.08, 1.76 | 0.74, 0.75, 0.73 |
| 8 clients, simple | 0.58, 0.64, 0.79 | 0.64, 0.62, 0.65 |
| prepared | 0.79, **0.44**, 0.69 | 0.57, 0.57, 0.64 |
| pgbench TPC-B, 1 client, simple | 1.46, 1.25, 1.33 | 0.57, 0.62, 0.71 |
| prepared | 0.92, 1.13, 1.06 | 0.60, 0.59, 0.74 |
| 8 clients, simple | 0.69, 0.67, 0.69 | 0.56, 0.47, 0.56 |
| prepared | 0.67, 0.53, 0.63 | 0.51, 0.51, 0.48 |
| geometric mean | 1.77, 1.67, 1.73 | 0.57, 0.56, 0.58 |

One client gains from having idle cores: a large scan takes up to four, and a connection stays awake briefly for its next statement. With 8
clients none is idle, and pgbench is little faster than it was.

Two more cases are **under a half**, both measured at `01a44a7`:

- With a tablet's `--cache-mb 256`, and as much for PostgreSQL's buffers, the mean was 1.37 in one run, but a route's repair costs ran at **0.31**.
  The next slowest was 0.60.
- One `COPY` of a million rows into a table with only a primary key took 3.7 to 4.1 s, against 1.3 to 1.5 s: about **0.35**. No one step stands
  out in its profile.

`siding-lab reads` counts keys instead of timing, and ran a little before those commits. Its twelve small queries read 2 to 3,357 keys each, and exactly as many among 40M rows
as among 4M. After a million updates of one row, the first read stepped over 36,412 stored keys, and later ones none. After a million rows
had passed through a queue table, the first stepped over 149,854, and later ones at most 10.

## Scans on a tablet

`scan` ran at 0.72 to 1.19 times PostgreSQL 15's speed after COPY and after enrolment, from 0.14 to 0.32. After a week of scattered changes it ran at
0.62 to 1.09, so **a plain sum misses the target of 0.7** there. Look-ups of random rows ran at 0.71 to 0.91. These are three runs at full size on an 8-core
virtual machine, with both databases on 2 cores. [The journal](row-layout.md) has the details.

## Strict mode

`siding-lab strict`, through SQL, with the machine at a load of about 100. Three runs of 10 s; the count of round trips is from two more.

| clients | commits a second | commit p50 | commit p99 |
| --- | --- | --- | --- |
| 1 | 16.2 to 16.5 | 60 to 62 ms | 74 to 87 ms |
| 32 | 434 to 448, which is 26 to 28 times as many | 71 to 73 ms | 93 to 108 ms |

Making the link 180 ms longer made a commit 2.02 to 2.04 times that longer, so it takes two round trips. The other 20 ms are three
fsyncs and waiting for a core.

## Seventy-five tablets at one depot

`week-end --stall --small-disks --seed 92` ran once at full size, at `c3224de7`, with a profiler on the depot. The 40M-row depot had a virtual machine with 8 cores and 32 GB to itself.
Nineteen more ran the tablets, with two cores for each. A test of their CPU took 0.52 to 0.79 s, and 0.59 on the depot's. An fsync took 0.2 to 0.5 ms.

| | target | |
| --- | --- | --- |
| The slowest tablet shows everything | 52 s; 1.1x the link floor of 47.3 s | **52.2 s** |
| The depot shows everything | 52 s | **80 s** |
| The depot's CPU until quiet, for each row | 11 µs | **32 µs** |
| The busiest tablet's, for each of its mates' rows | 13 µs | **50 µs** |
| The depot's small commits, p99 | 25 ms | **33 ms** |
| The largest tablet's memory | 512 MB | 386 MB |

Every row was right. The tablets were checked in the snapshots that stopped the clock, and the depot only after its small disk had made it restart. [The journal](full-size.md) has the other runs.

Packing during large merges does not seem to be why the depot misses its targets. `replay --scale 0.25 --together 8 --by-region` ran three times with it and three times without, in turn, at `312a39e` on an idle machine.
The merges took 9.8, 13.4 and 11.5 s with it, and 12.6, 12.1 and 11.1 s without. Their CPU time was 60, 80 and 68 s against 77, 73 and 67. So it stays as it is.

`shift-end` has a target of 12 s for every node, and a link floor of 8.2 s. It took **12.6** and 11.8 s at `3c8b440`, and 11.1 s at `30ce4bb`.
At `f42c920`, on other machines, it took 11.5 to 16.5 s.

During a burst of merges, compaction and the background search for conflicts wait, and finish after the clock has stopped. Queries are right
meanwhile, and slower. That compaction can need as much free disk as the database takes.

## When depots are split or killed

Full size, at commit `07f0363` with seed 3, one run of each: 40M-row depots, and 75 tablets that bring a shift each over `poor`. Each depot had an 8-core
virtual machine to itself, and ten more ran the tablets. Every row of every node was right, those of the killed depot too once it had restarted.

| | target | result |
| --- | --- | --- |
| `shift-end`, for comparison | | slowest tablet 11.8 s, depot 13.1 s; 354 MB down in all, and at most 5.1 MB to one tablet |
| `split-depots`: three depots | identical 60 s after they heal | the depots after 14.8 s, and every tablet after 21.6 s |
| `failover`: the slowest tablet | twice `shift-end` | 19.9 s, which is 1.69 times. The surviving depot had everything after 15.4 s. |
| `failover`: bytes down | not everything twice | 364 MB, which is 1.03 times; at most 5.7 MB to one tablet |

The depot was killed 9.4 s in, at the peak of its merging, but by then the tablets had most of their mates' work. With tables a tenth of the size
it was killed 6.6 s in, and the slowest tablet took 17.5 s against 15.3 s, with 1.09 times the bytes down (1.4 times for the worst tablet). With
both depots left running, that was 14.8 s and 1.00 times. In those runs a tablet sent its work to both depots, where it now uploads once.

A tablet with one new row came back nine times during a `shift-end` with tables a tenth of the size. From link-up until the depot showed the row took
0.62 s at the median and 1.15 s at worst, where dialling and two and a half round trips take about 0.6 s. These smaller runs were made shortly before `1aa8e78`.

## A fleet of 3,040 nodes

40 depots, each given all the others as peers, and 3,000 tablets, on twenty virtual machines with 8 cores each: two depots and about 150
tablets to a machine. 400 scopes of 10,000 rows, so 4M rows on a depot; 1,000 transactions a second. Every row of every node was right in each run.

| commit | split for | identical after | a commit shows on a mate: p50, p99 | worst depot: rows received / rows written | the same while healing / rows lacked | its bytes for each row lacked | idle tablet | busiest depot while connected |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| target | 600 s | 30 s | p99 1 s | 2 | 1.3 | twice the changes' | 20 MB | |
| `c225140`, a star | 90 s | 25 s | 0.34, **3.4 s** | **2.9** | | | 19.5 MB | 4.2 cores |
| `7f6ea6f`, a star | 600 s | **78 s** | 0.34, 0.79 s | **3.1** | | | 19.2 MB | 4.0 cores |
| `1aa8e78` | 60 s, `--haste 10` | 58 s | 1.2, **4.7 s** | 1.28 | 1.45 | **53** | 18.3 MB | 2.6 cores |
| `e18e164` | 60 s, `--haste 10` | 53 s | 0.34, 1.3 s | 1.35 | 1.55 | **46** | 18.3 MB | 2.1 cores |
| `f42c920` | 600 s | 39 s | 0.31, 0.74 s | 1.75 | **2.23** | **58** | 18.5 MB | 2.1 cores |
| `3c8b440` | 600 s | **38.8 s** | 0.30, 0.70 s | 1.67 | **2.09** | **40** | **20.3 MB** | 1.8 cores |
| about `9daf305` | 600 s | **32.6 s** | 0.31, 0.76 s | 1.10 | 1.16 | 22 | **20.5 MB** | 1.7 cores |

The last two rows had the new seeds 31 and 32, and only they are judged by the present targets. **The fleet still takes longer than 30 s**, and the present code
has had one run at this size. Depots used to receive rows twice because most of them fetched from the same sender, which then was so slow that others were
asked too. An idle tablet's memory is the median of what no file backs, five
seconds after all have enrolled. [journal/mesh.md](mesh.md) has the other runs, and compares the star with the tree that replaced it.

**What would break first at 30,000 tablets**, if their transactions grew with them, is that every depot merges every row. That would be 42,000 rows a
second. At today's 4,200 the busiest depot takes about two cores, and the centre of a branch also encodes each row once for each of up to eleven
peers, so the centres would run out of their 8 cores first, at perhaps four times today's rate. The backlog of a 10-minute split would be 18M
rows, which no depot merges in 60 s. Depots that hold only their own regions avoid both. Before that, only 4,096 nodes get a share of the
32-bit serial numbers, and the rest [borrow](../docs/keys.md). All this is reasoned from the sizes above, and was not run.

## Monday, wide

One run of `monday --seed 71 --depth 0.02 --table-scale 0.005 --absent-after 120` at `62aefd32`: 40 regional depots and 3,000 tablets, with weeks and link rates shrunk to a fiftieth. It had the twenty machines [above](#seventy-five-tablets-at-one-depot).
The busiest depot was killed after 68 s. Every answer was right.

| | target | median | slowest, and its link floor | over the target |
| --- | --- | --- | --- | --- |
| An ordinary tablet is in sync | 60 s, or 1.25x its floor | 28 s | 135; 146 s | **1** of 2,424 |
| One of two regions | the same | 79 s | 269; 268 s | 0 of 150 |
| A visitor | 90 s, or the same | 33 s | 95; 91 s | 0 of 300 |
| A tablet of the dead depot | the same | 38 s | 105; 89 s | 0 of 126 |

Times count from a crew's last link-up, so a tablet can beat its floor. Work was on a second depot within 49 s (target 60). Two copies were back 23 s after `absent_after`. No kind of tablet uploaded over 1.07 copies (1.3).
The head office, on 8 cores, caught up at **126,000 rows a second**, where the target is a million on 32. The deep half has not been run.

With 30,402 members (`members`, on three busy cores), a reconnection takes 7.8 kB. A join takes **22 MB** and 11 s of the tablet's CPU, and costs each other tablet 2.3 kB.

## How the time grows

Each dot is one run, and each line goes through the medians. The figures, with what each run was made on, are in [plots/](../docs/plots/).

![Time against the changed rows](../docs/plots/difference.svg)
![Time against the depot's rows](../docs/plots/table.svg)

`return` on `poor` follows its link floor, 1 to 3 s above it, and ten times the tables add a quarter of a second. The first plot has a 40M-row depot, and the second 400,000
changed rows. Both nodes and the driver shared one 8-core machine.

![Time against the number of tablets](../docs/plots/group.svg)
![Convergence against the number of nodes](../docs/plots/nodes.svg)

These two have one run at each size. In `shift-end` the depot has 40M rows, and up to ten tablets have no mates and are owed nothing. In `fleet`
the depots, scopes, transactions and machines all grow with the nodes, and the split lasts 600 s.

## Steady inserts and deletes

`soak`, with `--cache-mb 64`, on an 8-core virtual machine. One run each, and every row was right. The figures are the means of the second,
third and last quarter of the run, in MB. The runs of 30 minutes were at `f42c920`, and the last two rows at an earlier commit.

| | rows: kept, deleted | disk | memory |
| --- | --- | --- | --- |
| The depot of three tablets, 30 minutes | 80,000; 7.1M | 27, 26, 27 | **105, 113, 118** |
| the tablet that keeps restarting | | 12, 12, 12 | 59, 58, 59 |
| the one that is cut off half of the time | | 15, 15, 16 | 88, 94, 97 |
| the third | | 15, 15, 15 | 81, 92, 96 |
| A lone node with `--rate 3000`, 30 minutes | 20,000; 5.4M | 11, 11, 11 | 93, 94, 94 |
| A lone node, 9 minutes | 20,000; 520,000 | 7.1, 7.3, 6.9 | 60, 66, 71 |
| the same with collection off | 20,000; 520,000 | 19, 27, 37 | 57, 63, 68 |

Disk is flat. Memory was flat after 8 minutes on the lone node, and after 18 on the tablets. **The depot's was still rising** by about 1 MB in three
minutes at the end, more slowly than before, and within the run's own limit. A later run of 55 minutes, which deleted 13.1M rows, showed that it stops: the
depot's means were 127, 130 and 131 MB, and it stayed between 124 and 136 from the 20th minute on. That run **failed its check of the disk** on the depot (29, 55 and 39 MB) and one
tablet. Other work kept every core busy in its second half, and more tombstones then waited to be collected.

At first the check compared peaks, and two tablets failed it, with 44, 61, 62 and 46, 44, 60 MB of disk. Each compaction doubles the disk for a moment.

`aged --scale 0.1 --seed 5`, on an 8-core virtual machine. One run each, and every row was right. Each figure is the old fleet's over the
new one's, and the target is 1.2. It has not been run at full size.

| | time | CPU | bytes | tablet's disk | depot's disk | tablet's memory | depot's memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before rows that had moved were collected | 1.09 | 0.88 | 1.04 | **1.29** | 1.05 | 0.97 | **1.33** |
| After | **1.54** | 1.05 | 1.04 | **1.21** | 1.19 | 0.92 | 1.20 |
| With rows packed, and `--seed 7` | 1.13 | 1.04 | 1.04 | **1.37** | 1.19 | 0.98 | 1.17 |

The times are two or three seconds on a link that loses packets, and include redialling. We have not found out why the second took 3.2 s against 2.1 s. The disk is measured
as RocksDB has left it, whether or not it has just compacted. About 8 MB of the old tablet's 70 are the footprints of its latest transactions, which do not grow with
its size or its age.
