# SCHEMA-14: SERIALIZABLE committed histories that no serial order explains

**Cause.** A foreign key's check and `ON CONFLICT` read the newest rows, and did not ask whether the snapshot agreed. And a commit counted as
visible only from its end, which in strict mode comes a round trip after it is.

**Fix.** Both fail with 40001 if the snapshot disagrees. A commit counts as possibly visible from when it passes its check.

**Tests.** The two cases of SCHEMA-14.

**Cost.** A few more transactions get 40001: those that start while a commit in their chain is being written.
