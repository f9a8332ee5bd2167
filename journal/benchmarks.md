# Benchmarks that cannot flatter us

We write both the product and its yardstick, so each choice below could have bought a better figure without a better Siding.
These were reasoned, not measured, unless a number is given.

## What a changed row is

With Zipf keys, many of a week's updates hit a row that was already changed, and a store of states sends that row once. Counting
*writes* would lower the bytes for each row with no work of ours. So a week is 300,000 different rows, and the repeats come on top.

Popular rows are scattered through history by a multiplicative shuffle. In life they would mostly be recent, which is kinder to
caches and to delta-coded row ids.

## What stops the clock

| option | against it |
| --- | --- |
| `siding.wait_for_sync`, or equal fingerprints | The node's own word. |
| Repeat the whole check until it passes | It takes seconds, so it blurs the time and loads the node. |
| Poll for each stream's last row | A node could show those early and the rest late. |
| **Poll for the last rows, take a snapshot at once, and check every changed row in that snapshot** | Chosen. |

## Knowing the right answer

Comparing the two nodes with each other would pass if both lost the same write. Keeping all 40M rows in the benchmark would take
gigabytes. So starting rows are computed from the seed on demand, and only changes are recorded.

The record must know which of two writes to a cell is later, without asking a node. Crews that work at the same time keep to
different rows; crews on different nodes that share rows work one after the other. That leaves out races of a few milliseconds between
nodes, which the property tests of `sync` cover. A test runs the same workload on PostgreSQL, which must agree with the record.

Over several machines, a week of 75 tablets would be gigabytes of record to pass around. But a table's checksum is a sum of row
hashes, so each host passes only what its crews added to each sum. Every row is then read in the snapshot that stopped the clock. The
price is that a wrong answer names only its table.

## 100,000 past writers

A writer is one run of one node. Forging heads through the store would be quick, but would measure a state that no fleet can reach,
and would tie the benchmark to one version's format. `idle` really restarts nodes that many times.

## The link

The emulator is a user-space UDP relay, because it must work without privileges and on kernels with no netem. It drops packets over
1,472 bytes, since loopback would otherwise reward a path MTU that no radio has. A lost packet still takes its time on the wire and
is counted. Packets that a full queue refuses are counted apart, so that a sender that floods the link shows. Delivery is up to a
millisecond late, which is the timer's grain. IP and UDP headers are not counted; they would add 2% to full packets.

## What is left out

- All nodes share one machine's disk and page cache. A tablet's reads are warmer than a real tablet's would be.
- `fleet` counts rows, not bytes, for what a depot receives, and takes the depot's word for them.

## What a round of fixes cost

Versions grew wider, moves gained signatures, sessions began to count their memory, and connections to probe for their MTU. To find what that
cost, we ran `f01b2e4` and `3f3e443` side by side, on a machine with a load of 50 to 200 on 32 cores. Times mean little there, and it cannot
count instructions, so these are the node's CPU seconds for a fixed amount of work. They are medians, with ranges.

| | runs | `f01b2e4` | `3f3e443` |
| --- | --- | --- | --- |
| pgbench select-only, 24,000 simple | 5 | 0.59 (0.49-0.70) | 0.59 (0.44-0.67) |
| prepared | 5 | 0.41 (0.35-0.53) | 0.48 (0.41-0.52) |
| pgbench TPC-B, 1,600 simple | 5 | 1.23 (1.11-1.26) | 1.18 (1.14-1.27) |
| prepared | 5 | 1.29 (1.25-1.32) | 1.25 (1.17-1.28) |
| One COPY of a million rows, until the node is idle | 3 | 12.4 (11.8-15.7) | 14.1 (12.8-14.3) |
| Loading `local --scale 0.2` | 3 | 23.5 (22.2-25.3) | 23.1 (20.3-25.8) |
| `return --table-scale 0.1`, both nodes | 3 | 11.9 (11.7-12.9) | 11.5 (9.7-12.1) |
| `enrol --table-scale 0.1`, the tablet | 3 | 5.1 (4.8-5.3) | 5.3 (5.0-5.9) |
| the depot | 3 | 1.70 (1.67-1.95) | 1.82 (1.79-1.95) |

The 18 queries of `local --scale 0.2` took 1.02 times the CPU by geometric mean. Single ones ranged from 0.83 to 1.24 times, and the two
commits' ranges overlapped for each that was slower. We did not profile those, nor prepared select-only. In a profile of one more COPY,
the sessions took the same, publishing 5% more, and compaction 40% more, which we did not explain. The one clear loss was in loops that
build arrays; [memory-limits.md](memory-limits.md) has that, and JSON.

Those runs of `return` took 10.85, 10.57 and 9.18 s before, and 11.30, 11.07 and 9.32 s after. On an idle machine, at full size, the times
[overlapped](benchmark-runs.md#one-tablet-returns), but the tablet's CPU rose from a median of 6.9 s to 10.3, which the table above had led us not to expect.
It was not profiled. The tablet has everything after 4.3 s and is counted until 9, so one guess is that compaction now starts within that time.

C code has since been given a single `malloc` arena, which the SQL parser might have contended for. It does not. With 32 clients and five runs each,
`580554c` ran select-only at 307,000 a second against `f01b2e4`'s 280,000, and statements that differ in a column's name at 201,000 against
194,000. glibc's allocator was under 0.5% of the profile. With 8 clients and three short runs, the latter gave 87,000 against 93,000.

**A lead on the tablet's CPU.** Three more full-size runs of `return` at `d14aba6`, on a machine that was loading another depot for part of the time, gave
the tablet 9.3, 5.5 and 4.8 s against 5.4, 5.4 and 5.3 s at `f01b2e4`. Over the tablet's whole life, which includes writing the week and checking the
answers, RocksDB's compaction threads took 28, 14 and 18 s against 8 s each time. So the tablet compacts about twice as much as it did, and the
runs that look dear are probably those in which that falls before the clock stops. Why it compacts more is not known.

## What the fixes of 0.3.0 cost

`siding-lab return --scale 0.25 --seed 3 --stall` and `siding-lab local --scale 0.05 --seconds 1` ran three times on each commit, in turn, on an otherwise idle machine with 32 cores.

| | `737ac3f`, before | `770d0df`, after |
| --- | --- | --- |
| Seconds until in sync | 8.35, 8.56, 8.24 | 8.17, 8.12, 8.66 |
| The depot's CPU seconds | 14.2, 12.4, 10.2 | 22.6, 22.6, 23.4 |
| The depot's peak memory, MB | 661, 652, 643 | 781, 790, 786 |
| The tablet's CPU seconds | 7.8, 5.6, 5.5 | 5.1, 5.4, 6.0 |
| Local SQL against PostgreSQL, geometric mean | 1.71, 1.95, 2.01 | 1.84, 1.81, 1.95 |

The depot's CPU time nearly doubled there, for no known reason. The same `return` was run again after most of the later fixes, three times each in turn, and did not show that. Its time until in sync and its memory were not kept.

| | `737ac3f`, before | `b3eb91b`, after |
| --- | --- | --- |
| The depot's CPU seconds | 6.8, 27.6, 18.8 | 15.8, 15.5, 12.2 |
| The tablet's CPU seconds | 5.5, 6.1, 6.4 | 4.5, 7.3, 5.8 |
| The depot's commits while idle: p99, ms | 8.2, 10.1, 13.3 | 15.6, 17.0, 9.1 |
| The tablet's | 8.0, 7.8, 9.6 | 8.6, 13.7, 11.8 |
| The depot's commits while it merges: p99, ms | 8.5, 10.2, 13.2 | 10.3, 11.3, 9.7 |
| The tablet's | 6.9, 13.1, 16.7 | 10.7, 12.6, 10.3 |

It was run once more at `ade5d20`, after the fixes that changed the heads and the notes of a salvage. Other work shared the host during the second run of each.

| | `737ac3f`, before | `ade5d20`, after |
| --- | --- | --- |
| Seconds until in sync | 9.08, 8.04, 8.42 | 8.66, 8.04, 8.29 |
| The depot's CPU seconds | 27.0, 20.6, 10.0 | 24.9, 7.2, 23.6 |
| The depot's peak memory, MB | 788, 658, 715 | 778, 636, 785 |
| The tablet's CPU seconds | 7.0, 5.8, 5.9 | 5.5, 6.0, 5.0 |
| The depot's commits while idle: p50, ms | 1.8, 3.3, 2.5 | 2.7, 3.2, 2.9 |
| The depot's commits while it merges: p99, ms | 11.2, 10.5, 8.8 | 12.4, 8.2, 19.1 |
| The tablet's | 9.7, 9.9, 10.6 | 14.0, 10.4, 11.3 |

And it was run at `83148f5`, after the last fixes. The host was busy during the first run of each, and the third of `83148f5`.

| | `737ac3f`, before | `83148f5`, after |
| --- | --- | --- |
| Seconds until in sync | 8.70, 8.67, 7.22 | 8.20, 8.50, 9.31 |
| The depot's CPU seconds | 28.5, 25.5, 14.9 | 26.1, 14.3, 24.6 |
| The depot's peak memory, MB | 772, 789, 673 | 1,154, 688, 799 |
| The tablet's CPU seconds | 6.1, 5.2, 4.8 | 12.7, 6.4, 7.7 |
| The depot's commits while idle: p50, ms | 3.0, 2.0, 2.2 | 3.3, 2.2, 3.2 |
| The depot's commits while it merges: p99, ms | 20.8, 12.3, 7.8 | 62.7, 10.5, 29.2 |
| The tablet's | 15.3, 10.3, 7.8 | 104.6, 8.9, 13.6 |

So a return takes about as long as before. The tablet used more CPU time in each of the last three runs. The depot's CPU and memory, and the slowest commits, vary too much to say. The return of 75 tablets was not measured again.

Since `770d0df` each small commit takes a second fsync (STORE-21). One client's inserts of one row took 0.76 to 0.84 ms at the median, against 0.46 to 0.56 ms, on a busy machine. The figures for local SQL are from before that.
The journal's entries name other costs, most of them unmeasured.

## What the rules of 0.4.0 cost

A later section has the runs of `return` at `e53701a9`: a third more CPU than 0.3.0, where a run of a tenth of that size on a busy machine had shown 6 to 14%.
Lost updates, the history, closed rows and the records of moves were all in it, and were not measured apart. Nothing was profiled, since wrong answers were still open.

`week-end --scale 0.2 --table-scale 0.05 --stall` followed each of those runs. With its loading it had not ended on either commit when the run was stopped after four minutes, so it gave no figure.

## What the fixes cost, before steps and the new chunks

`siding-lab return --table-scale 0.05 --seed 71` brings a whole week's 400,000 changed rows, between tables of a twentieth of the full size. It ran three times on each commit, in turn, on a virtual machine with 32 cores
and nothing else to do. Its host was busy during the first run of `e53701a9`. Every answer was right.

| | 0.3.0 | `e53701a9`, with lost updates and history |
| --- | --- | --- |
| Seconds until in sync, with a link floor of 7.0 to 7.1 | 9.20, 9.69, 9.12 | 10.36, 9.16, 9.91 |
| Bytes for each changed row | 14.81, 14.79, 14.79 | 15.00, 14.95, 14.95 |
| The depot's CPU seconds | 6.2, 5.6, 6.0 | **8.0, 7.1, 7.5** |
| The tablet's CPU seconds | 5.2, 5.5, 5.7 | **7.5, 8.3, 7.7** |
| The depot's peak memory, MB | 783, 760, 808 | 813, 775, 906 |

Those two features were to cost at most 10% in CPU. The return of 75 tablets has not been measured with them.

## Setting up a group

`week-end --regions 1` needs over eight minutes to start. A region's tablets write their weeks one after the other, so that the record knows the latest write, and each takes a minute.
We blamed fsync, but a folder in memory was no faster, though that machine was busy. With `--keep` it is paid once.
