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

**Still not counted.** Single values can have 256 MB each, and three of them took 759 MB. A loop of `set_config` with ever new names took
1.5 GB in 12 s. Functions' variables and prepared statements have no limit.
