# TOOLS-303: a renamed column hides a view's release

**Found by** an independent model-run test of the second fix of TOOLS-22.

**How it showed.** After `ALTER VIEW ... RENAME` of a column of a view from 0.3.0, `siding.nodes.version` took the place of an outer column in its subquery.

**Cause.** A view's release is told by the writer of the cell with its query. The names of its columns are in the same cell, so a rename makes it this release's.

**Fix.** The rename stores a text that hides the later columns, as a dump has it.

**Tests.** `--case TOOLS-303`, which needs 0.3.0's binary.

**Cost.** Such a view is bound once more when it is renamed.
