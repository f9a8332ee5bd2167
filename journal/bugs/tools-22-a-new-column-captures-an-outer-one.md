# TOOLS-22: `siding.nodes.version` captures a view's outer column

**Found by** an independent model-run test of the fixes of upgrades.

**How it showed.** A view of 0.3.0 had one row before the upgrade, and none after.

**Cause.** A view does not record its release, and this one binds with the new column too.

**Fix.** None yet. Qualify the column, and create the view again.

**Tests.** `--case TOOLS-22`, which needs 0.3.0's binary and is expected to fail.

**Cost.** None.
