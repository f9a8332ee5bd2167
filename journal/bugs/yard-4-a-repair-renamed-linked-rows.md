# YARD-4 and YARD-5: a repair renamed `rows`, which may be a link or a mount point

**Found by** an independent model-run test of the operator's tools.

**How it showed.** If `rows` was a link, the repair put the new database on the folder's own disk, and a later wipe left the whole old one where the link had led. If it was a mount point, the node restarted for ever.

**Cause.** To set a database aside, the repair renamed `rows`. That renames a link, and fails for a mount point.

**Fix.** Such a `rows` stays, and the files move to `rows/damaged` inside it (`store/src/rocks/set_aside.rs`). One rename still decides each step, and a start finishes the moves that a crash has cut short.
We did not copy the files to the folder's own disk, as the upgrade does: that may be the smaller disk, and a bad sector cannot be copied. A wipe also follows the links that earlier repairs have renamed.

**Tests.** The cases of YARD-4 and YARD-5, and `store/tests/store/linked_rows.rs`, which has the crashes.

**What is left.** A node whose link an earlier release has renamed keeps its database on the folder's own disk, until the operator moves it.
