# TOOLS-303: a renamed column hides a view's release (open)

**Found by** an independent model-run test of the second fix of TOOLS-22.

**How it showed.** After `ALTER VIEW ... RENAME` of a column of a view from 0.3.0, `siding.nodes.version` took the place of an outer column in its subquery.

**Cause.** A view's release is told by the writer of the cell with its query. The names of its columns are in the same cell, so a rename makes it this release's.

**No fix was tried.** The release would need a cell of its own, or the rename would have to store a text that hides the later columns. Until then, qualify the outer column with `CREATE OR REPLACE VIEW`.

**Tests.** `--case TOOLS-303` is an expected failure, and needs 0.3.0's binary.
