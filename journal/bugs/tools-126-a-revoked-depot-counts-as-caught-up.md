# TOOLS-126: a revoked depot counts as caught up

**Found by** an independent model-run test of the fixes for restored nodes.

**How it shows.** A restored tablet behind a restored and revoked depot answers from its backup.

**Cause,** by reading. A node that stops waiting because it is shut out tells its peers that it has caught up.

**Fix.** A node that is shut out does not say so.

**Test.** `restored_depot_that_is_revoked_ends_a_tablets_wait`.

**Cost.** None known.

**Open,** by reading. After a restart it counts as caught up, as any node does that has answered.
