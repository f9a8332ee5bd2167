# TOOLS-121: a held batch takes no scope away

**Found by** an independent model-run test of the fixes for restored nodes.

**How it shows.** A restored depot sends a tablet new rows of a scope that was taken from it after the backup, while that change waits in a mate's held batch.

**Cause.** `Authority::foresee` took only wider rights of peers from such a batch.

**Fix.** A peer reads only the scopes that a held change leaves it. Its right to write stays, since the batch may be waiting for its rows. A held revocation is passed on to all peers, as for [TOOLS-103](tools-103-a-full-depot-takes-no-revocation.md).

**Tests.** `--case TOOLS-121`.

**Cost.** The tablet keeps its old rows of that scope until it hears of the change itself.
