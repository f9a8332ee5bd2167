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

At first the only statistic was the row count, and the schema's keys stood in for the rest. So a range was always taken to be narrow and a
status always rare. The options for more, of which only the last was built:

- *Replicated histograms.* Some node has to decide when to refresh them, and a tablet's data is not its depot's.
- *Counting a range in its index while planning.* Exact, but it is paid on every run, and says nothing of columns with no index.
- *A sample that is a function of the data.* One row in 64, chosen by a hash of its id, has an entry that is derived as an index's is. The
  512 with the lowest hashes are the sample. That adds under 1% to the keys that a row writes, and nothing has to refresh it.

A kept plan must be the one that a fresh node would make, or row order would depend on history. So the planner may only *ask questions*,
whose rounded answers are kept with the plan and asked again at each run. That also gives a prepared statement another plan for a rare value
than for a common one, with no rule about when to replan.

Two mistakes were caught by counting keys. Sizes rounded up to a power of two were up to twice too large for each table of a chain, and a
value that was twice in a sample of 18 was taken for a common one. Together they made a six-table join read three tables whole.

Where a guess cannot be checked, the executor adapts in ways that cannot change rows or their order: a loop remembers repeated
look-ups, and gives up if there are too few; an index scan steps a cursor when row ids are neighbours.

## Plans for statements that are not prepared

A six-table look-up spent most of its time being planned, as it does in PostgreSQL. Caching by exact text would miss whenever a key changed.
So a small lexer cuts the literals out, and those that the real parser confirms, in places where their value cannot change the meaning,
become parameters. The first run goes through the same template, so a miss and a hit have the same plan. That query went from 2,100 to 9,300 a
second, together with [the page cache](page-cache.md).

## Scans

With reads cached, whole-table reports were still at 0.2 to 0.4 of PostgreSQL, which runs them in three processes. Decoding a row's wanted
columns in one pass and fetching wide columns late helped, but one thread could not make up for three. In milliseconds, over 800,000 rows on
8 cores, one run of a second each:

| | one thread | helpers filter and compute | helpers also join and group | PostgreSQL 15 |
| --- | --- | --- | --- | --- |
| a filtered count | 138 | 23 | 21 | 27 to 35 |
| sums in six groups | not measured warm | 120 | 40 | 57 to 65 |
| the same after a join to 280,000 rows | 540 | 406 | 153 | 144 to 179 |

The middle design is simple and works for every aggregate, since the statement's thread adds the rows up in their order. But that thread was
then the limit. So helpers now share the hash tables, and group each portion themselves where the parts combine exactly: counts, sums and
averages of integers and numerics, least and greatest. Floats still go the middle way, so their sums are the same on any number of cores.

`siding-lab compare` has tables too small for any of this, so it was also run on builds whose thresholds were zero: 18,000 statements, with
no difference. One of them took over 20 s, on a machine at a load of about 100, and we did not find out which. In a later run of as many, one timed out (seed 1, round 30, statement 28). Run again by itself, it took PostgreSQL over 90 s too.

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
