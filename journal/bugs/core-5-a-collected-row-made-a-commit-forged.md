# CORE-5: a collected row made a strict commit look forged

**Found by** an independent model-run test of the core.

**How it showed.** `siding.settle` refused a lost node's commit, once one of its rows had moved, been deleted and been collected.

**Cause.** It asked for a cell in the writer's scopes, and what is left of such a row has none.

**Fix.** A deleted row is treated like one that is not there. The first attempt asked whether it had a root, but a moved row leaves a copy of that. The store still ignores cells outside the writer's scopes.

**Tests.** `--case CORE-5`.

**Cost.** None that was noticed.
