# Benchmark runs of 0.7.0

[docs/benchmarks.md](../docs/benchmarks.md) has the summary and the methods. "New" is `d9baf33e` unless it says otherwise. Only fixes came after it. Every answer was right in every run.
The main job's own table is [on another page](where-the-time-goes.md#the-table-for-070).

**The machines were uneven.** Each compressed the same bytes on all its cores in 0.49 to 1.04 s, and one machine gave 0.51 and 1.00 within minutes. Their hosts took up to 160 s of CPU from one of them in a single run.
So the slowest tablet is often one on the machine that was worst just then.

## Seventy-five tablets with trouble

One run each, with seed 402, on twelve machines of their own. One of those tested at 1.04 s, and the others at 0.54 to 0.74.

| | slowest; half, s | link floor | the depot shows all | its µs a row; until quiet | MB up |
| --- | --- | --- | --- | --- | --- |
| `week-end --stall`, two cores | 53; 49 | 47 | 35 | 13; 17 | 321 |
| `--weak 0.25` | 192; 107 | 47 | 43 | 20; 20 | |
| `--hotspots`, two cores | 33; 26 | 9 | 35 | 10; 17 | 317 |
| `--hotspots --crew 4` | 43; 34 | 13 | 34 | 11; 16 | 322 |
| `--hotspots --weak` | 96; 54 | 9 | 59 | 16; 21 | 322 |
| `--stall --stragglers` | 162, and 52 for the others | 49 | 74 | 23; 23 | 324 |
| `failover --week`, two cores | 96; 89 | 49 | 45 | 25; 29 | 428 |

The depot's commits had a p99 of 22 ms in the first run, and 26 with stragglers. `week-end --weak` ran only on other machines, where half had everything after 55 to 60 s. So a hotspot gains the median weak tablet little, and its slowest was slower.
In `failover` the survivor had everything after 45 s, and the tablets' links were idle half of the time. Why they took so much longer was not traced. That depot restarted twice for its small disk, and we did not record when.

## One machine

The releases took turns on one machine with 8 cores. `return` had whole weeks and `--table-scale 0.05`.

| | 0.5.0 | new |
| --- | --- | --- |
| `return`, s, with a floor of 6.2 | 8.18, 8.29, 7.97 | 8.05, 7.96, 8.08 |
| its tablet's µs a row | 18, 14, 16 | 12, 12, 10 |
| `return --weak --fsync-ms 30`, s | 17.6, 15.8, 15.8 | 12.8, 11.5, 11.9 |
| its slowest small commit, ms | 3,976, 3,940, 5,459 | 943, 1,727, 1,511 |
| `enrol` at full size, s, with a floor of 8.0 | 15.7, 14.6, 16.0 | 11.7, 13.1, 11.9 |
| `writes`: inserts by 1 client, over PostgreSQL | 0.50, 0.35, 0.39 | 0.37, 0.41, 0.36 |
| by 32 | 0.46, 0.60, 0.48 | 0.51, 0.48, 0.51 |
| TPC-B by 8 | 0.36, 0.59, 0.37 | 0.47, 0.43, 0.39 |
| by 32 | 0.42, 0.51, 0.45 | 0.54, 0.45, 0.48 |
| `COPY` | 0.52, 0.41, 0.44 | 0.40, 0.47, 0.50 |

The slowest commit on slow flash is far above the 314 ms of [a quarter of a week](first-copies.md#the-fsyncs-under-the-commit-lock). We did not find what grows.

**Against the first version**, `f01b2e4` with its own lab, `return` took 8.88, 8.79 and 8.88 s against 8.23, 7.62 and 8.19, and 14.4 bytes a row against 12.9.

**Against the peers**, in one run of `baselines`: SQLite's patchsets took 14.2 s and 9.5 MB, and PostgreSQL's logical replication 151 s and 97 MB. `return` took 8.05 s and 5.2 MB with that seed, on another machine. So it is not twice as fast as the first.

**Forms.** 75,000 edits of 500 forms of 5 kB took 631 kB up, and a first copy of the result 632. A mate downloaded 972. That is one run, of `0acf6403`.

**Ageing.** One crew of weak tablets with whole weeks and `--table-scale 0.05` took 77.7, 78.4 and 73.0 s without it, and 83.6, 86.1 and 132.5 with it, in turn. It adds 8% to the bytes.
In the last run each row cost 31 µs where it had cost 19 and 20, on the same folders. We suspect the machine, but its test afterwards was as before.

**Two releases.** At `91728d2f`, on an idle machine with 32 cores, one such crew with `--table-scale 0.1` took 92.5, 94.9 and 98.3 s with all nodes on 0.6.0. With the depot and half of the tablets upgraded it took 90.4, 96.0 and 81.0.

## SQL

**The lab's `standard` does not bear out [our earlier figures](large-queries.md#figures).** At `91728d2f` it gave 0.56 for TPC-H and 0.99 for TPC-DS, where a scratch script on an overloaded machine had given 0.95 and 2.05, and we had published those.
This run had cores of its own on a quiet machine, and timed the two servers in turn. We did not find which difference matters. Under 0.2 were TPC-H's q20 (0.05) and q22, and TPC-DS's q37 (0.05), q82, q03, q53, q02 and q63.

`chores` had a mean of 0.52 and a peak of 1,368 MB. Widening an integer counts as 3,232, since Siding rewrites nothing for it. The worst were `TRUNCATE` (under 0.01), dropping an index (0.03), deleting half a table (0.06) and copying one (0.12).
An earlier run, at `91728d2f` beside three other benchmarks, was stopped after nine minutes and 19 chores.

## Monday

All had weak tablets and `--absent-after 120`. The wide ones had `--table-scale 0.005`, and 150 tablets and two depots on each machine.

| | wide, ageing | the same, half the size | wide, 0.6.0 alone | wide, half on 0.6.0 | deep, ageing |
| --- | --- | --- | --- | --- | --- |
| Build | new | before the changes to merging and decoding | | `91728d2f` | `91728d2f` |
| Depots; tablets | 40; 3,000 | 20; 1,500 | 10; 750 | 10; 750 | 3; 69 |
| Over their target | **220** | 169 | 10 | 7 | **9** |
| An ordinary tablet: the median; the slowest; its floor, s | 55; 246; 76 | 61; 198; 194 | 42; 154; 152 | 41; 178; 172 | 40; 91; 56 |
| A visitor | 65; 280; 90 | | 46; 96; 92 | 51; 108; 99 | 40; 62; 50 |
| One of the dead depot | 75; 172; 164 | | 43; 102; 95 | 50; 105; 96 | 53; 150; 107 |
| One of two regions | 114; 222; 223 | 130; 230; 221 | 84; 216; 222 | 88; 162; 164 | 120; 120; 75 |
| A depot's CPU in the morning, s | 445 | 407 | 195 | 193 | 550 |
| A tablet's MB | 1.57 | 1.57 | 1.18 | 1.24 | 38 |
| Copies that a visitor uploaded | 1.0 | 1.0 | 0.95 | 0.92 | **8.3** |
| The head office: rows a second; µs a row | 71,000; 47 | 112,000; 39 | 80,000; 18 | 124,000; 13 | 342,000; 8.8 |

**With ageing, a wide Monday costs a depot over twice the CPU, and a tablet a third more bytes.** The runs differ in size too, but an earlier pair showed no cost of that. A fiftieth of a week is spread over as many periods as a whole one,
so what each period costs weighs fifty times as much. Afterwards, with only the applications' small commits, a depot still took 100 s of CPU a minute against 22. That was not profiled.
The machines were then short of CPU, which is probably why tablets missed by so much.

**Visitors uploaded eight copies in the deep run**, which is a whole crew's work. Their times were good, so it came later. Our guess is that a depot which takes on the dead one's region gets it from a visitor that is connected, over its radio.

## Checks after the last change

The last change to the product is `0acf6403`. [Another page](checks-0.7.0.md) has the recorded runs.

| | build | runs | failed |
| --- | --- | --- | --- |
| New seeds of the simulation | `41470fb3` | 9,500 | 5: [PHOTO-203](bugs/photo-203-attachment-written-again-is-never-safe.md) and [204](bugs/photo-204-an-ordinary-values-offer-hid-an-attachments.md), since fixed, and [SYNC-996](bugs/sync-996-a-key-that-a-second-delete-saw-is-listed.md) |
| The same | `0acf6403` | 20,160 | 3, all among the 1,260 with salvages: 43480723 and 43480757 lose an update without listing it, and 43510724 has a deleted row back. All three fail at `91728d2f` too, and are [open](../docs/known-issues.md) |
| Fault runs of 20 nodes, a quarter of them with 0.6.0 | `41470fb3` | 20 | 1, seed 9531 |
| The same | `0acf6403` | 20 | 2, seeds 9615 and 9616 |
| The same, run last | `d9baf33e` | 53 | 5, and seed 9726 had not ended after six minutes |

No fault run had a loss or a wrong answer. The first three failed because a node took no login for 90 s.

- **9531** was the run's own doing, by its record. It cut an emptied tablet off before that had its new copy, and then needed the tablet's key to change its scopes.
- **9615 and 9616 are not traced.** A restarted depot and a restored tablet waited to catch up for 104 and 119 s, although they had peers. Each was ready soon after the run had given up on it and begun its closing steps.
  So each may have waited for something that only those steps end.
- We suspected a full depot's new wait for a salvaged tablet's lost writes (SYNC-312), and so ran the build before it. There 9703 failed with the same message as those two, so that wait is probably not the cause.
  9720, 9725 and 9738 had the message of 9531, and in 9747 nodes kept tombstones. We read none of their logs, and no failed run's folders were kept.
