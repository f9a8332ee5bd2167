# Limits on memory

**Problem.** A statement could take 1 GB whatever the node, and any number could do so at once. Transactions could take half of the
machine. A tablet with 2 GB would have been killed by two runaway joins, and the promise is that they cost an error each.

**Options.** Only the last was built.

- Spill hash tables and aggregates to disk, as sorts are. It is the better answer for honest large queries, but a runaway one then fills the
  disk that commits need, so a limit is wanted all the same.
- Follow the machine alone. Many nodes can share one, and each would believe it had all of it.
- Follow `--cache-mb`, which an operator already sets to say how large a node is, and cap that by the memory that there is. Transactions
  get 32 times the cache, since loading a table with one `COPY` must work with the default.

Budgets draw on the node's pool a megabyte at a time, so a small statement touches no shared counter.

**Measured.** We ran some thirty runaway statements on a node with `--cache-mb 64 --memory-mb 1024` (160 MB for a statement, 320 MB for
transactions), and read its peak resident memory. Joins, `DISTINCT`, aggregates, windows, recursive queries and set-returning functions
stopped at 147-250 MB, and an endless `INSERT` at 277 MB.

We had guessed that only those needed limits. A loop of `RAISE NOTICE` reached 8.2 GB, since notices were limited by their number; it now
stays at 119 MB. Advisory locks reached 733 MB in 25 s, and now stop at 78 MB. Notifications had no limit either.

## What had escaped

Functions' variables, settings and single values were not counted, and a loop of `set_config` took 1.5 GB in 12 s. We tried some 35 further ways to
take memory on the same node, and found more: each nested statement and each cursor had a free first megabyte, a cursor's kept rows were counted only
while they were read, and prepared statements, savepoints, channels, uncommitted DDL and the parser had no limit. Parsing takes 335 to 460 bytes for each
literal, so 40 MB of text could kill the node. Each cached plan of a function also kept the whole schema that it was made for.

| option | verdict |
| --- | --- |
| Count each thread's allocations in the allocator | It would catch everything. But caches and commits are allocated on one thread and freed on another, so a long session's count drifts. Only reasoned about. |
| Fail statements when the process is large | It blames whoever comes next. Only reasoned about. |
| Add up each call's variables | A value that is passed down 100 calls counts 100 times, and half-evaluated expressions not at all. Only reasoned about. |
| One budget for a session, and a list of its large values | Built. |

Values are shared and have no one owner. So the session keeps a clone of each large one that a function returns or a variable is given, and frees it when
that clone is the last. With a limit of 160 MB, runaway recursion, settings, prepared statements and cursors now stop with the node at 80 to 220 MB.

**What it costs.** Arrays and JSON are measured when they are made. In one run on a busy machine, a query of only JSON and array functions took a third more
CPU, and a loop that assigns to the elements of one array twice as much. Integers and short texts showed no difference.

The loop's array was measured twice at each assignment: against the limit for one value, as before, and against the session's. An array now remembers
its size, and appending copies it once rather than twice. In CPU seconds, the median of five, with the three nodes side by side on a busy machine:

| | before the limit | with it | with the size remembered |
| --- | --- | --- | --- |
| `a[i] := i` up to 5,000, four times | 0.36 | 0.48 | 0.41 |
| `a := a \|\| i::text` up to 2,000, six times | 0.20 | 0.38 | 0.16 |

Each assignment still copies the whole array, as it always has, so such a loop is quadratic. JSON was left alone: five queries that extract from, parse,
build, aggregate and expand 100,000 small documents took 0.98 to 1.05 times the CPU that they had, which is within their noise.

## Values that are too large to make

A value was counted once it existed, and building it takes a buffer and a copy. Definitions were counted at three times their bytes, and take seven.

| option | verdict |
| --- | --- |
| Lower the limit for one value on a small node, or in a session's thread | Stored conversions, generated columns and index keys are computed under that limit too, so nodes would disagree about rows. Only reasoned about. |
| Have the functions that make much from little ask the session first | Built: `Context::check_room`. It takes nothing from the pool, so a refusal fails nobody else. Values of up to 1 MB do not ask. |

Peak resident memory of a fresh node with the same limits, which starts at about 37 MB. Each figure is of one run:

| | before | now |
| --- | --- | --- |
| `repeat` of 260 MB | 532 MB | 38 MB |
| Doubling a text with `\|\|`, or tripling it with `format` | 551, 651 MB | 164, 240 MB |
| Doubling an array | 421 MB | 132 MB |
| `string_agg` and `array_agg` without end | 413, 388 MB | 239, 212 MB |
| Splitting a text of 40 MB | 705 MB | 221 MB |
| Reading 40 MB of text as `jsonb` or as an array | 893, 786 MB | 252, 321 MB |
| Creating views or functions of 1 MB each, against the 320 MB for transactions | 698, 701 MB | 323, 323 MB |

The price is that the largest value is half of a session's limit. A `string_agg` of 125 MB used to succeed there, at a peak of 398 MB, and now fails.

**Still loose.** Functions whose result is at most a few times their argument, such as `upper` or a cast to text, do not ask first.
With `--memory-mb 1024`, statements with 80 to 135 of them on values of 30 MB failed with `53200`, at a peak of at most 489 MB. A tablet took a move of 1.5 million rows in 419 MB.

## What sync takes outside the limits

With `--cache-mb 256`, a node stayed under 400 MB with rows of 500 kB, and reached about 3 GB with rows of 50 to 105 MB.
