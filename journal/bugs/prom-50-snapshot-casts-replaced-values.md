# PROM-50: a snapshot casts values that its own node's migration had replaced (open)

**How it shows.** A REPEATABLE READ transaction has its snapshot, and has not read a table yet. Another session multiplies a `numeric` column by 1,000 and then changes
its type to `int`. The reader gets 1 for 1.435, which never was. PostgreSQL shows such a table as empty. 737ac3f has it too.

**Cause.** The fix of PROM-15 counts a `USING` as a rewrite, and not a plain cast. So the cast is replayed on the snapshot's values, which it never saw.

**To try.** Count every cast that can change a value, in `was_rewritten`. That was not tried: it would widen PROM-51, which must be fixed first.

**Test.** The case `snapshot_casts_values_that_its_nodes_migration_had_replaced` is expected to fail.
