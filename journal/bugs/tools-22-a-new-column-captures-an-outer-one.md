# TOOLS-22: `siding.nodes.version` captures a view's outer column

**Found by** an independent model-run test of the fixes of upgrades.

**How it showed.** A view of 0.3.0 had one row before the upgrade, and none after.

**Cause.** A view does not record its release, and this one binds with the new column too.

**Fix.** A view does record which columns of tables it has used. Of the sets of columns with which it binds, it now sees the largest that leaves all of those in use.

**Tests.** `--case TOOLS-22`, which needs 0.3.0's binary.

**Cost.** Such a view is bound once more. The time was not measured.

**Second fix.** A view that uses the outer column elsewhere too has the same record either way. Its writer [tells its release](ops-8-new-names-hid-an-applications-own.md), and one from before 0.4.0 never sees the new column.
