# PROM-50: a snapshot casts values that its own node's migration had replaced

**How it showed, before the fix.** A REPEATABLE READ transaction has its snapshot, and has not read a table yet. Another session multiplies a `numeric` column by 1,000 and then changes
its type to `int`. The reader gets 1 for 1.435, which never was. PostgreSQL shows such a table as empty. 737ac3f has it too.

**Cause.** The fix of PROM-15 counts a `USING` as a rewrite, and not a plain cast. So the cast is replayed on the snapshot's values, which it never saw.

**Fix.** Every change to a type that may round, cut or refuse a value counts as a rewrite, so the reader goes back to its snapshot's schema. That includes `bigint` to `integer`,
where a value that no longer fitted was read as NULL.

**Tests.** `snapshot_casts_values_that_its_nodes_migration_had_replaced` and `snapshot_reads_values_that_a_narrower_type_cannot_hold`.

**Cost.** Such a transaction gets 40001 for reading that table if it has written anything. PostgreSQL shows the table as empty.
