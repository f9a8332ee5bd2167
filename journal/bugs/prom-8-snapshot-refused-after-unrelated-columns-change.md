# PROM-8: a snapshot was refused after unrelated columns had changed

**How it showed.** On one node, a session dropped a column and added another. A REPEATABLE READ transaction's first read of that table got 40001, and
later the old columns. PostgreSQL shows the new ones.

**Cause.** The fix of SCHEMA-4 took any new column for a copy of any dropped one.

**Fix.** Only a new column that has the dropped one's name counts as its copy. A copy under another name reads as in PostgreSQL: with its default.

**Test.** `snapshot_is_refused_after_unrelated_columns_change`. It cost nothing.
