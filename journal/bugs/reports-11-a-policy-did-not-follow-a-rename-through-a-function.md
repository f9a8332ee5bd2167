# REPORTS-11: a policy did not follow a rename through a function

Found by an independent model-run test that began from other projects' bug reports.

**How it showed.** A policy read `seats.crew` through a function. After a rename it failed, and after a restore it showed every row.

**Cause.** No guard looked at policies, and the dump had the broken text, which bound to the table's own column.

**Fix.** As for REPORTS-10: the text follows, or [the check of meanings](../stored-meanings.md) refuses. A policy that does not bind is dumped as `false`, with a warning.

**Tests.** `policy_follows_a_renamed_column_that_it_reads_through_a_function`.
