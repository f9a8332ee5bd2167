# TOOLS-121: a held batch takes no scope away

**Found by** an independent model-run test of the fixes for restored nodes.

**How it shows.** A restored depot sends a tablet new rows of a scope that was taken from it after the backup, while that change waits in a mate's held batch.

**Cause,** by reading. `Authority::foresee` takes only wider rights of peers from such a batch.

**Open.** No fix has been tried. `restored_depot_serves_a_scope_that_a_held_batch_takes_away` is expected to fail.
