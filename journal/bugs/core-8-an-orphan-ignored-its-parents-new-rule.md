# CORE-8: an orphan ignored a new rule of its parent's table

**Found by** an independent model-run test of the core.

**How it showed.** It stayed in its scope after `unset_scope` and after the mode `depots`.

**Cause.** A row with no parent was left where it was.

**Fix.** If the ancestors' rules leave only one scope, the commit moves it there.

**Tests.** `--case CORE-8`.

**Cost.** An orphan that has gone to the depots stays there when the mode is taken back, since nothing says which scope it had.
