# What the fixes after 0.4.0 cost

Release 0.4.0 (c5757dc3) against 0fe0b935. At these sizes no cost stands out from the noise, but three runs cannot show one of under about a tenth.

## Method

Each commit ran its own `siding-lab` three times, in turn with the other, on an otherwise idle virtual machine with 32 AMD EPYC cores. All used seed 1 and `--no-pinning`.
Three groups ran at once under `taskset`, and shared a disk:

| Cores | Scenario |
|---|---|
| 6 | `windows --scale 0.15 --table-scale 0.01 --moves` |
| 14 | `week-end --scale 0.1 --table-scale 0.01 --tablets 20` |
| 12 | `return --scale 0.25 --table-scale 0.02`, and then `writes --scale 0.05 --seconds 1` |

Every run of `return`, `week-end` and `writes` ended with every answer right, and so did five of the six of `windows`. The second after the fixes had delivered in 57.3 s, but was stopped before its last check
by a limit of 160 s on the whole run. The others took 149 to 157 s, and the host held that one up the most. It was not repeated.

## Sync

| | Before | After |
|---|---|---|
| `windows`, s | 58.2, 56.9, 56.7 | 56.1, 57.3, 56.8 |
| Its bytes against a steady link | 1.24, 1.23, 1.28 | 1.27, 1.25 |
| Most that had crossed and did not show, up, s | 1.9, 1.8, 2.4 | 2.5, 1.5 |
| The same, down | 11.5, 0, 0 | 0.4, 0.4 |
| Urgent from link-up, tablet to depot, s | 2.7, 2.7, 2.3 | 3.1, 2.5 |
| The same, depot to tablet | 2.2, 2.2, 2.0 | 1.8, 2.0 |
| The same, tablet to mate | 4.4, 5.1, 4.9 | 4.0, 2.7 |
| The slowest other urgent one, tablet to mate, s | 1.5, 1.3, 1.1 | 1.9, 1.4 |
| An urgent photograph, s | 12.6, 12.5, 11.8 | 11.4, 15.0 |
| `return`, s | 4.0, 3.7, 3.6 | 3.9, 3.7, 3.6 |
| Its bytes for each changed row | 13.5, 13.6, 13.6 | 13.5, 13.6, 13.5 |
| Its CPU on both nodes, s | 4.4, 5.0, 7.9 | 6.7, 7.2, 7.0 |
| `week-end`, slowest tablet, s | 4.3, 4.3, 4.5 | 4.1, 5.3, 4.9 |
| Its depot's CPU until quiet, s | 13.8, 17.3, 15.5 | 14.3, 17.7, 15.2 |

## Small commits

Commits a second, as the median of nine measures of one second. PostgreSQL 15's in the same runs are in brackets, and show how much the shared disk varied.

| | Before | After |
|---|---|---|
| Inserts, 1 client | 830 (1,751) | 984 (1,914) |
| Inserts, 32 clients | 14,390 (34,906) | 11,619 (26,765) |
| TPC-B, 8 clients | 730 (1,580) | 963 (1,859) |
| TPC-B, 32 clients | 759 (1,162) | 703 (1,101) |

## What this does not show

- The medians of `return`'s CPU and of `week-end`'s slowest tablet are higher, by 38% and 15%, with ranges that overlap. Those are the ones to measure again at full size.
- The tables were small. The [first urgent insert into a table reads it](bugs/resync-4-an-urgent-insert-passed-the-update-that-freed-its-key.md), which grows with the table.
- No scenario here changes a node's scopes, or has a second depot whose link is tried.
