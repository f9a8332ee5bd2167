# Transactions on one node

**Writes stay private until the commit.** Uncommitted versions in the store, as PostgreSQL has them, would make every
sync, fingerprint and merge reckon with rows that may never exist (only reasoned about). So a transaction keeps a log in
memory, and scans merge it with the store's snapshot. A statement and a savepoint are each a position in that log.

The price is memory, since the log does not spill. One INSERT of 2M rows (four columns, two indexes) peaked at 1.0 GB and
one UPDATE of them at 1.6 GB, each with a cache of 256 MB. All transactions together stop with 53200 at a limit that
follows the node's size ([memory-limits.md](memory-limits.md)). `TRUNCATE` and `DROP` need none, because they are written straight into the store's draft.

**Unique keys are locks.** Another transaction's uncommitted row cannot be seen, so a writer claims the key in the one
lock table, where deadlocks are found across keys, rows, tables and advisory locks. The claim is given up while waiting for
the row's deleter, or a transaction that deletes a key and inserts it again would deadlock where PostgreSQL does not.

**SERIALIZABLE** compares what transactions read and wrote at the end of each writing statement and at the commit, and
only against those that have committed. That needs no shared structure while they run. PostgreSQL sometimes fails a
transaction earlier, or the other of the two.

A committed transaction must be remembered for as long as one that began before its end is running. They were kept in one list that each commit read
through, so one idle transaction slowed all others without limit: over four rounds of 15,000 reading transactions the node's CPU for each rose from 83 to
689 µs. They are now in the order of their ends, so a commit looks only at those that ran beside it, and the same rounds took 77, 52, 64 and 72 µs (one run each, on
a busy machine). Beyond 4,096 or 16 MB the oldest are folded into one summary, as PostgreSQL does. Failing the idle transaction outright would have been
simpler, but would also fail a long report on other tables (only reasoned about). The rows that were updated without a change had no limit either.

**Bulk loads.** Loading 2M of the Harrowgate rows took this much of the node's CPU, in one run each on a shared machine
with a load of 70 to 120 on 32 cores:

| | CPU |
| --- | --- |
| A new iterator for each unique key and parent | 214 s |
| Bloom filters and a reused cursor | 178 s |
| A scope parent looked up once, rather than for the id, the constraint and the location | 132 s |

What is left is flat: about half is the sessions, a quarter compaction and a fifth the publish. Sorting a COPY's keys and
checking them at its end is the next thing to try.

**Updates that change nothing.** They must write no cell, or they would beat other nodes' writes. At first they therefore did
not fail a concurrent REPEATABLE READ writer, as they do in PostgreSQL. They are now remembered in memory for as long as such a
transaction is running (`touches.rs`).

**A difference from PostgreSQL that is known.** A row that a merge has changed counts as changed by another transaction.
