# Benchmark runs between 0.4.0 and 0.5.0

These are the figures that the manual gave until 0.7.0. [The manual](../docs/benchmarks.md) has today's. The column "Latest" is of a build with [speed work that 0.5.0 lacks](after-0.4.0.md).
A missed target is in bold. Each run checked every row, and all were right. The letters refer to the methods below.

| Scenario | Measure | Target | Latest | 0.3.0 | Method |
| --- | --- | --- | --- | --- | --- |
| `week-end --stall` | The slowest tablet shows everything, s | 52 | **52.7, 52.6, 53.4** | 63.8, 63.5 | A |
| | The link floor, s | | 45.7, 45.9, 45.8 | 52.3, 52.9 | A |
| | The slowest tablet over that floor | 1.1 | **1.15 to 1.16** | | A |
| | The depot shows everything, s | 52 | **55.0, 54.2,** 49.7 | 65.1, 80.6 | A |
| | The depot's CPU until quiet, µs a row | 11 | **24, 23, 22** | 24, 36 | A |
| | The busiest tablet's, µs a row | 13 | **45, 46, 48** | 31, 33 | A |
| | The depot's small commits, p99 in ms | 25 | **27,** 23, 23 | 21, 23 | A |
| | The largest tablet's memory, MB | 512 | 408, 414, 398 | 415, 406 | A |
| with `--stragglers` | Ordinary tablets, but for late mates' work, s | 58 | 53.7 | | B |
| | A late tablet, over its link floor | 1.25 | 1.07 | | B |
| | A tablet with a quarter of a core, s | | 192 | | B |
| | The depot's CPU, over that without stragglers | 1.3 | **2.1** | | B |
| | The depot's small commits, p99 in ms | 25 | **241** | | B |
| `week-end --hotspots` | The fastest and the slowest tablet, s | 25 | 24; **73** | | B |
| `failover --week` | The slowest tablet, s | 75 | **110** | | B |
| | Copies uploaded | 1.3 | **1.8** | | B |
| `return` | Time, s | 8 | 8.0, **8.3, 8.2, 8.3** | 9.2, 8.9, 9.0, 9.2 | C |
| | Bytes for each changed row | 13 | 12.9, 12.9, **13.2,** 12.9 | 14.8 to 14.9 | C |
| | CPU of both nodes, s | | 11.6 to 13.4 | 10.6 to 11.8 | C |
| `baselines` | SQLite's patchsets, over `return`'s time | 2 | **1.7,** 2.7 | | E |
| | PostgreSQL's logical replication, the same | 2 | 18, 18 | | E |
| `return --stall` | Time, s | | 9.4, 9.1, 9.2 | | D |
| | Small commits on the worse side, p99 in ms | 25 | 14, 13, 10 | | D |
| | The slowest commit of 5,000 rows, ms | about 320 | **708, 427, 507** | | D |
| `enrol` | 4M rows on 8 shared cores, s | | 12.9 | | D |
| | 1M rows on 2 cores, s | 3 | **6.1 to 6.3** | 6.7 to 7.7 | C |
| `writes` | Inserts by 1 and 32 clients, over PostgreSQL's speed | 0.8 | **0.43 to 0.53** | 0.31 to 0.47 | C |
| | TPC-B with 8 and 32 clients, the same | 0.8 | **0.51 to 0.58** | 0.34 to 0.52 | C |
| | One COPY, the same | 0.7 | **0.65 to 0.71** | 0.33 to 0.35 | C |
| `windows --moves` | An urgent row from link-up, going up, s | 2 | 1.6, 1.8, 1.8 | | E |
| | The same going down, s | 2 | **2.6, 2.1, 2.1** | | E |
| | The same to a mate, s | 4 | 2.2, 3.2, 2.3 | | E |
| | An urgent photograph's share of the link, % | 85 | **81, 77, 82** | | E |
| | Bytes, over those on a steady link | 1.35 | 1.25, 1.21, 1.29 | | E |
| `yard` | Time, over the link floor | 1.15 | 1.12, 1.14, **1.154** | | E |
| | Bytes that overflow the queue, % | 10 | 6.6, **10.1,** 9.0 | | E |
| `return` on bad links | `awful`, `patchy`, `dire`: time over the floor | 1.6; 1.4; 3 | 1.13; 1.05; 1.62 | | F |
| | `flapping`, s | 60 | 29 | | F |
| `idle` | Reconnecting with one row: kB; round trips | 10; 3 | 8.8; **5.5** | | F |
| `quiet` | MB a day, idle; cut off | 2; 10 | 1.6; 7.9 | | F |
| `repair` | MB to mend 1,000 lost rows | 2 | 0.3 | | F |
| `strict` | Round trips in a commit | 2 | 2.0 | | F |
| `monday`, wide | Tablets over their time target, of 3,000 | 0 | 0 | | G |
| | Work is on a second depot, s | 60 | 13 | | G |
| | Copies uploaded | 1.3 | 1.04 | | G |
| | A node's CPU and bytes with 40 depots, over those with 10 | 1.2 | 0.8 to 1.03 | | G |
| `monday`, deep | Tablets over their time target, of 225 | 0 | **5** | | G |
| | A dead depot's copies are replaced, s after `absent_after` | 600 | 59 | | G |
| | The head office's rows a second, on 8 cores | 1M on 32 | 286,000 | | G |
| Upgrading from 0.3.0 | A depot with 40M rows, s | 600 | 91 | | D |

## Methods

All machines were virtual. The runs were made on the last commits before the release, which
[the journal](full-size.md) names.

- **A.** Full size, on twenty machines with 8 cores each. The depot had one to itself, and each tablet had two cores.
  The releases took turns, with seed 93, but 0.3.0 had only two runs.
  Their depots were on two different machines, whose CPUs tested within 4% of
  each other. All machines were within 1.6 times in CPU, and an fsync took 0.2 to 0.6 ms.
- **B.** The same kind of machines, with one run each. A hotspot joins only the tablets of one machine, so its crews had
  one to four tablets and not eight. In `failover`, a node also restarted itself once.
- **C.** Four runs of each release in turn, with new seeds, on an otherwise idle machine with 32 cores. The three
  scenarios ran side by side on separate cores. `return` had a whole week's changes and tables of a twentieth of the full
  size. It and `enrol` kept their folders in memory.
- **D.** Full size, with all nodes and the driver on one machine with 8 cores.
- **E.** Small, on three cores of a busy machine. `windows` had 15% of a week, and `yard` one crew with a fifth of a week
  each. `baselines` had a whole week, and neither of those systems merges.
- **F.** One run each with small tables, on an overloaded machine, which lengthens `idle`'s round trips.
- **G.** One run each, on twenty machines, or five for 10 depots. Wide has weeks and link rates of a fiftieth. Deep had
  three depots, weeks and link rates of a half, and a twentieth of the starting rows.

`local`, `scan`, `fleet`, `soak`, `aged`, `fallback` and the photographs were last measured on earlier releases. Their
figures, and the plots of how the time grows, are [in the journal](benchmark-runs.md).
