# PROM-8: a snapshot's read fails after one column is dropped and another added (open)

**How it showed.** A read-only REPEATABLE READ transaction got 40001 from its first read of a table, once another session of its node had dropped one column and added an
unrelated one with a constant default. PostgreSQL answers, and so does 737ac3f. Seed 2004 of `siding-lab faults` on 9 nodes.

**Cause.** Since the second fix of SCHEMA-4, `was_rewritten` (`tables/src/transaction/merges.rs`) takes any new column for the copy of one that has gone.

**To try.** Count it as a copy only if it has taken the name of a column that has gone.

**Test.** The case `snapshot_is_refused_after_unrelated_columns_change`.
