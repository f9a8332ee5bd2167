# PROM-51: a plain INSERT fails with 40001 after its own node's USING (open)

**How it shows.** A REPEATABLE READ transaction has its snapshot. Another session converts a column with `USING`. An `INSERT ... VALUES` into that table then gives
`40001`, with nothing changed. PostgreSQL and 737ac3f accept it. It came with the fix of PROM-15, which stays, since a wrong answer is worse.

**Cause.** `Prepared::run` asks `require_readable` about every table that the statement locks, also one that it only inserts into.

**To try.** Ask only about the tables that it reads from the snapshot. That was not tried: `ON CONFLICT` and foreign keys read too.

**Test.** The case `insert_fails_after_its_own_nodes_using` is expected to fail.
