# Large queries on a tablet

**Problem.** With two cores and 256 MB, TPC-H ran at 0.14 to 0.27 of PostgreSQL 15's speed, and some queries looked like a hang. A study found the causes: a row that misses the
cache costs 50 scanned ones while the planner thought 3, and poor estimates sent it down that path. Its prototype of 170 lines went from 0.22 to 0.63, with a cache of packs.

## What was built

- **Two sizes of sample.** The study read 4,096 rows for every plan. But each run of a kept plan asks its questions again, and a busy table's sample changes every 64 writes. So a statement is
  planned as before, and again from the large samples only if that plan costs 5 ms. Both sets of answers are kept, so the choice is still a function of the data.
- **Conditions are tried on the sample**, but only operators and a few quick functions. `repeat(note, n)` could take minutes on a row that the query would never have reached.
- **Columns are judged together**, in a key of several and in `GROUP BY`. A join with a calendar counts only the days that the other table spans.
- **A miss has a price** (`misses.rs`), by the table's size against a fixed cache. The sample says whether an index follows the order of the rows.
- **An OR across tables is opened** (`alternatives.rs`). Only comparisons that cannot fail are taken out. PostgreSQL takes out anything, and so divides by zero in
  `(k > 0 AND 10 / k > 4) OR (k < 0 AND 10 / k > 4)`.
- **A semi or anti join may hash the side that it yields.**
- **Columns are decoded after the filter and the joins, while the scan is still on the row.** The step that fetches late was there already, but it looked each row up again. Now it first asks the scan below it.
  The study had proposed testing conditions on a pack's columns, in 600 lines. This took 60, and knows nothing of the layout.
- **A correlated subquery remembers its answers**, a join with an empty hash table reads nothing more, and a time-out reads a coarse clock.

## Figures

Geometric means of PostgreSQL's time over Siding's, the best of two runs of each query. These were incremental builds, on a machine with a load of 30 to 160, so allow 20%. Queries were cut off at 10 s (TPC-DS: 4 s),
which flatters the first line. Every answer was PostgreSQL's.

| | TPC-H 0.5 | TPC-DS 0.2, the 94 that PostgreSQL ended |
| --- | --- | --- |
| Before | 0.27, with 3 cut off | 0.76, with 4 cut off |
| The planner | 0.63 | 0.94 |
| And late decoding, dates and the clock | 0.87 | |
| And segments, and the second round below | 0.95 | 2.05, of 93 |

The last line was timed straight after PostgreSQL. Its medians are 0.82 and 1.47, and its slowest queries 0.21 (q20) and 0.08 (q37). The mean flatters TPC-DS, where nine queries are over 25 times as fast,
probably because a condition leaves some small table empty at this scale. Three short ones got slower: q37 from 2 ms to 25, q82 from 2 to 6, and q92 from 6 to 56. That was not looked into.
All these come from a scratch script. **`siding-lab standard` later gave [far lower ones](benchmark-runs-0.7.md#sql), which are those to go by.**

## A second round

It followed 32 queries of the kind that an ORM writes, on TPC-H's data. Their mean went only from 0.74 to 0.76.

| Change | Its own gain |
| --- | --- |
| A correlated subquery with no index hashes its table once for all runs | From over 4 s to 0.35, where PostgreSQL takes 0.27 |
| A sort compares the first 24 bytes of its keys as three words (`abbreviated.rs`) | From 1.6 s to 1.1 |
| `CREATE TABLE` no longer describes the whole table for each default | 400 defaults: from 1.8 s to 0.3. But 1,500 still take 7.6 s |
| A hash set for `count(DISTINCT)`, a short way for text in `COPY TO`, and testing a filter's first condition before decoding the rest | Not measured apart |

Seed 7502 also had a statement that took 22 ms before the new planner and over 4 s after it. A constant now counts as one value, and a sample that is the whole table is scaled as such. It is now planned in 77 ms.

## What is left

- Only a scan of the leftmost table uses both cores. Equalities that follow from two others are not found.
- A sliding window sums its whole frame for each row (0.08). Rows that miss the cache by index, and `DISTINCT` of 3M rows, are at 0.14 to 0.17. That was before segments.
- The prices of misses were set before segments, too.
- `chores` at 1M rows had a mean of 0.38, before the second round. Its worst were `TRUNCATE` (5.1 s against 0.03), deleting half a table (9.4 against 0.3) and copying one (4.0 against 0.4).
  Large writes spend about 30% in looking up each row's version.

## Checks

The random comparison has tables too small for any of this. So it also ran on a build with every threshold at zero, which turned each semi join round: 20,000 statements of seed 7502, with no difference.
Seed 7501 has one, on the earlier build too, and it is PostgreSQL's: it drops `a` from an `ORDER BY` over a `CUBE`, because of a condition `a = outer value` below the grouping.
Seeds 7503 and 7504 ran 8,000 statements each after the second round, with no difference.
