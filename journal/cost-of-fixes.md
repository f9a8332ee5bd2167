# What the fixes after 0.4.0 cost

Release 0.4.0 (c5757dc3) against 4744fa42, by [the method below](#method). By their medians, `return` is 3% slower and small commits are 2 to 7% slower. All ranges overlap, and every answer was right.

| | Before | After |
|---|---|---|
| `return`, s | 3.34, 3.93, 3.68 | 3.83, 3.68, 3.79 |
| Its bytes for each changed row | 13.51, 13.52, 13.52 | 13.54, 13.51, 13.50 |
| Inserts a second, 32 clients: median and range of nine | 15,210 (12,271 to 16,651) | 14,592 (12,433 to 16,529) |
| TPC-B, 8 clients | 1,064 (949 to 1,150) | 993 (803 to 1,128) |
| TPC-B, 32 clients | 930 (908 to 1,108) | 914 (735 to 1,070) |
| A whole run's CPU, s | 187, 173, 167 | 184, 185, 175 |

## Earlier, at e7169366

Release 0.4.0 (c5757dc3) against e7169366, by [the method below](#method). `return` sends the same bytes. It and small commits are 4 to 5% slower by their medians, with ranges that overlap.
A whole run takes 5% more CPU, with ranges that do not. All six runs ended with every answer right.

| | Before | After |
|---|---|---|
| `return`, s | 4.02, 3.80, 3.88 | 4.09, 4.05, 3.95 |
| Its bytes for each changed row | 13.51, 13.53, 13.48 | 13.52, 13.54, 13.55 |
| Its CPU on both nodes, s | 6.0, 6.1, 4.8 | 6.3, 4.1, 5.9 |
| Inserts a second, 32 clients: median and range of nine | 13,989 (13,475 to 15,151) | 13,446 (12,362 to 16,014) |
| TPC-B, 8 clients | 965 (883 to 1,042) | 915 (705 to 1,014) |
| TPC-B, 32 clients | 950 (810 to 1,001) | 911 (738 to 1,007) |
| A whole run's CPU, s | 177, 184, 175 | 188, 186, 185 |

These runs do not show what it costs to pass held batches on, to rebuild the indexes in an upgrade from 0.4.0, or to scan for checks that read tables (LEFT-8).

## Earlier, at f76e016a

Release 0.4.0 (c5757dc3) against f76e016a. `return` is no slower, and sends the same bytes. Small commits are 3 to 15% slower by their medians, while PostgreSQL's in the same runs are 1 to 11% slower.
A whole run takes 7% more CPU. Three runs cannot settle a cost of under about a tenth.

### Method

Each commit ran its own `siding-lab` three times, in turn with the other and with no warm-up, on an otherwise idle virtual machine with 32 AMD EPYC cores. A run was:

    taskset -c 20-31 target/release/siding-lab return --scale 0.25 --table-scale 0.02 --seed 1 --no-pinning
    taskset -c 20-31 target/release/siding-lab writes --scale 0.05 --seconds 1 --seed 1 --no-pinning

All six ended with every answer right. No other scenario shared the disk, so the rates cannot be compared with [the earlier ones](#earlier-at-0fe0b935).

### Sync

| | Before | After |
|---|---|---|
| `return`, s | 3.9, 3.8, 4.0 | 3.5, 3.9, 3.4 |
| Its bytes for each changed row | 13.5, 13.5, 13.5 | 13.5, 13.5, 13.5 |
| Its CPU on both nodes, s | 4.5, 5.8, 4.3 | 4.3, 6.2, 5.8 |
| Its tablet's peak memory, MB | 296, 295, 276 | 287, 285, 295 |

### Small commits

Commits a second, as the median and range of nine measures of one second.

| | Before | After | Change | PostgreSQL 15's medians in the same runs |
|---|---|---|---|---|
| Inserts, 1 client | 1,551 (1,301 to 1,768) | 1,386 (1,141 to 1,588) | -11% | 3,363 and 2,991: -11% |
| Inserts, 32 clients | 13,970 (11,264 to 17,173) | 13,591 (11,122 to 14,822) | -3% | 32,735 and 32,330: -1% |
| TPC-B, 8 clients | 878 (775 to 1,111) | 852 (657 to 1,009) | -3% | 1,632 and 1,533: -6% |
| TPC-B, 32 clients | 865 (742 to 888) | 739 (656 to 864) | -15% | 1,359 and 1,269: -7% |

### Whole runs

These include loading the tables, the checks, the lab itself and PostgreSQL. Their ranges do not overlap. Where the extra time goes was not traced.

| | Before | After |
|---|---|---|
| Time, s | 68.3, 68.0, 69.9 | 70.7, 75.1, 70.4 |
| The machine's CPU, s | 176, 175, 178 | 188, 197, 189 |

### What this does not show

- The median of `return`'s CPU is higher by 29%, as it was by 38% at 0fe0b935. TPC-B with 32 clients fell by twice as much as on PostgreSQL. The ranges overlap, but both may be real costs, and need measuring at full size.
- `windows` and `week-end` were last timed at 0fe0b935. No fix after f76e016a is in these figures.
- The tables were small, no node's scopes changed, and there was one depot.

## Earlier, at 0fe0b935

Release 0.4.0 (c5757dc3) against 0fe0b935. At these sizes no cost stands out from the noise, but three runs cannot show one of under about a tenth.

### Method

Each commit ran its own `siding-lab` three times, in turn with the other, on an otherwise idle virtual machine with 32 AMD EPYC cores. All used seed 1 and `--no-pinning`.
Three groups ran at once under `taskset`, and shared a disk:

| Cores | Scenario |
|---|---|
| 6 | `windows --scale 0.15 --table-scale 0.01 --moves` |
| 14 | `week-end --scale 0.1 --table-scale 0.01 --tablets 20` |
| 12 | `return --scale 0.25 --table-scale 0.02`, and then `writes --scale 0.05 --seconds 1` |

Every run of `return`, `week-end` and `writes` ended with every answer right, and so did five of the six of `windows`. The second after the fixes had delivered in 57.3 s, but was stopped before its last check
by a limit of 160 s on the whole run. The others took 149 to 157 s, and the host held that one up the most. It was not repeated.

### Sync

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

### Small commits

Commits a second, as the median of nine measures of one second. PostgreSQL 15's in the same runs are in brackets, and show how much the shared disk varied.

| | Before | After |
|---|---|---|
| Inserts, 1 client | 830 (1,751) | 984 (1,914) |
| Inserts, 32 clients | 14,390 (34,906) | 11,619 (26,765) |
| TPC-B, 8 clients | 730 (1,580) | 963 (1,859) |
| TPC-B, 32 clients | 759 (1,162) | 703 (1,101) |

### What this does not show

- The medians of `return`'s CPU and of `week-end`'s slowest tablet are higher, by 38% and 15%, with ranges that overlap. Those are the ones to measure again at full size.
- The tables were small. The [first urgent insert into a table reads it](bugs/resync-4-an-urgent-insert-passed-the-update-that-freed-its-key.md), which grows with the table.
- No scenario here changes a node's scopes, or has a second depot whose link is tried.
