# The planner and the executor

**Problem.** All of PostgreSQL's queries must run, point queries must cost microseconds, and nodes with the same data must return
the same rows in the same order. No constraint can be trusted after a merge.

## One frame of slots

The options were only reasoned about. Steps that pass each other rows need every expression renumbered whenever the planner moves
it, and a second mechanism for outer references. Vectors of rows suit scans, but not a point query, a row lock or a cursor.

So each column of a statement has one slot in a flat frame. A join then copies nothing, and a correlated reference is a column like
any other. That let one function, "plan this node under these conditions", give index nested loops into tables, views, unions and
groups alike. The price is one rule (an operator that overwrites its input's slots must put them back) and a whole frame for each
subquery: 1,600 subqueries in one statement took about 170 MB.

## Statistics

Histograms would have to be replicated, or be kept as an exact function of the data on the resync path. Neither was tried. The only
statistic is the row count that the store keeps anyway, rounded to a power of two so that plans last. The number of different values
comes from the schema's keys. On the five application queries whose plans were compared with PostgreSQL's (1M rows), four had the
same join order and methods. The fifth looped where PostgreSQL hashed, because a month held 3,600 rows rather than the 1,311 guessed.

Where a guess cannot be checked, the executor adapts in ways that cannot change rows or their order: a loop remembers repeated
look-ups, and gives up if there are too few; an index scan steps a cursor when row ids are neighbours.

## Measured

On 1M rows, the best of several runs, in milliseconds. The machine was heavily loaded, so only large differences mean anything.

| | at first | with both adaptations | PostgreSQL 15, one process |
| --- | --- | --- | --- |
| a month's readings by route | 59-93 | 20 | 9-18 |
| a range that covers a whole table | 578-1,015 | 225 | 46-50 |
| a route's repair costs, six tables by index | 8-10 | 8 | 2.1-2.5 |
| a sum over 219,000 rows | 157-168 | 190 | 47-50 |

The last two have PostgreSQL's plans, and are three to four times slower. The profile of the first is flat, and nearly all in RocksDB's
seeks and look-ups; that of the second is shared between decoding and iterating. A better planner cannot close that gap. Scanning
on several threads, or a cache of decoded rows, might; neither was tried.

## What went wrong

- The generator of random statements found a panic on an index that names a column twice, and in its first full run one wrong
  answer: two equal columns of a subquery shared a slot, so a grouping set could not leave out just one. PostgreSQL's regression
  files found more, in corners that the generator's author had not thought of either:
  sets with `DISTINCT ON`, constants and
  repeated columns in grouping sets, infinite window ranges.
- A limit on the planner's effort was meant to stop nested subqueries from multiplying its work. Thirty nested `IN`s still never
  finished: the limit spares low plans, and turning subqueries into joins had left their heights stale.
- Row comparisons were assumed to arrive as `a > 1 OR (a = 1 AND b > 2)`. They arrive as `a >= 1 AND (a > 1 OR b > 2)`, and keyset
  paging read every row with `a = 1` until a test counted them.
