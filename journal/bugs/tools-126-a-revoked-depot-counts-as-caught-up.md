# TOOLS-126: a revoked depot counts as caught up

**Found by** an independent model-run test of the fixes for restored nodes.

**How it shows.** A restored tablet behind a restored and revoked depot answers from its backup.

**Cause,** by reading. A node that stops waiting because it is shut out tells its peers that it has caught up.

**Fix.** A node that is shut out does not say so. The first fix forgot that at a restart, so the folder now stays marked as restored.

**Tests.** `--case TOOLS-126`.

**Cost.** When such a node is started with a new invite, it waits until it has caught up, although it has answered before.
