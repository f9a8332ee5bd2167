# TARE-1: a drop sends a local table's own rows to the other depots

- **Found by:** an independent model-run test of the fixes for totals, drops, the export and earlier views.
- **How it shows:** One transaction makes a table local and then writes to it. When the table is dropped, at any later time, those values are in `siding.removed` on every full depot. The manual says that local rows never leave their node. If this release made the call, the table must have had another node's row. If 0.7.0 made it, an empty table is enough.
- **Cause:** `PassedOn::may_have` takes every cell with the version of that transaction for one that the call wrote again.
- **Fixed for the calls of earlier releases,** which leave no record that the table had another node's row. The first case is left. 0.7.0 keeps them on the node. It came with the fix of CLASH-15.
- **Test:** `--case TARE-1`, which is expected to fail.
