# DEFAULT-3: an acknowledged value lost to a write that never saw it, and left no trace

**Cause.** That was the merge rule: a column kept its latest write, and nothing else. So a depot's backfill erased what a tablet had written offline.

**Fix.** The losing value stays in its row, and `siding.lost_updates` lists it on every node. See [lost-updates.md](../lost-updates.md), which also has the cost.

**Tests.** `backfill_erases_an_offline_edit` and `concurrent_update_leaves_no_trace`.
