# TOOLS-22: `siding.nodes.version` captures a view's outer column

**Found by** an independent model-run test of the fixes of upgrades.

**How it showed.** A view of 0.3.0 had one row before the upgrade, and none after.

**Cause.** A view does not record its release, and this one binds with the new column too.

**Fix.** A view does record which columns of tables it has used. Of the sets of columns with which it binds, it now sees the largest that leaves all of those in use.

**Tests.** `--case TOOLS-22`, which needs 0.3.0's binary.

**Cost.** Such a view is bound once more. The time was not measured.

**What is left.** A view that uses the outer column elsewhere too has the same record either way. 0.3.0 and 0.4.0 store it alike and mean different columns, so no rule over the definition is right for both. Only a node that upgrades
straight from 0.3.0 could know, and it would then answer otherwise than its peers. Qualify the column. One case is expected to fail.
