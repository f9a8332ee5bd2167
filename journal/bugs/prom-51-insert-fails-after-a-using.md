# PROM-51: a plain INSERT fails with 40001 after its own node's USING

**How it showed, before the fix.** A REPEATABLE READ transaction has its snapshot. Another session converts a column with `USING`. An `INSERT ... VALUES` into that table then gives
`40001`, with nothing changed. PostgreSQL and 737ac3f accept it. It came with the fix of PROM-15, which stays, since a wrong answer is worse.

**Cause.** `Prepared::run` asks `require_readable` about every table that the statement locks, also one that it only inserts into.

**Fix.** It asks only about the tables that the statement scans. Unique keys are checked against the newest rows, and `ON CONFLICT` fails with 40001 on a row that has changed since the snapshot.

**Tests.** `insert_fails_after_its_own_nodes_using` and `snapshot_obeys_the_keys_of_a_table_that_was_rewritten`. It cost nothing.
