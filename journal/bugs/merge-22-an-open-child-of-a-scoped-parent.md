# MERGE-22: a child of a scoped parent stayed on every node

**Found by** an independent model-run test of merges.

**How it showed.** Its location still named an open parent, so it was neither closed nor listed.

**Cause.** The upkeep found its heir, but no row may leave the global scope under its own id, so nothing was done.

**Fix.** The upkeep closes it, and it moves as any closed row does. A row that 0.4.0 has left so is not looked at again until its rule is set anew.

**Tests.** `--case MERGE-22`.

**Cost.** None measured.
