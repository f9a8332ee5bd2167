# PROM-15: a snapshot showed half of its own node's migration

**How it showed.** A REPEATABLE READ transaction had its snapshot, and had not read a table yet. Another session converted the table's speeds with `USING` and rewrote their unit, in one
transaction. The reader got 161 mph, which never was. PostgreSQL shows such a table as empty. Seeds 1019 and 1021 of `record.py`. 737ac3f has it too.

**Cause.** The reader sees its own node's DDL, and `was_rewritten` (`tables/src/database/transaction/merges.rs`) looked only for values that were written to new cells. A conversion that is
replayed on reading writes none.

**Fix.** Every new `USING` counts as a rewrite, so the reader goes back to its snapshot's schema.

**Test.** The case `snapshot_shows_half_of_its_own_nodes_migration`.

**Cost.** Such a transaction gets `40001` on that table if it has written anything, as it does after any other rewrite.
