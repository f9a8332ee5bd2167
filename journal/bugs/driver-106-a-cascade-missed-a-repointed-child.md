# DRIVER-106: a cascade missed a child that a formula had repointed

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** After `ALTER crew TYPE bigint USING crew + 1`, deleting the job's new crew left the job, listed as an orphan. So did a formula on the parent's key.

**Cause.** A child names the row that it was written under, and a cascade spares another row's child. A formula is replayed on reading, so it changes no cell, and the name stood.

**Fix.** The name does not count if that row has another key although no update ever changed it, unless the child came too late for the migration.
Writing new names in the migration was rejected: the child and its parent are converted by two statements, and between them a name that is right would be replaced.

**Tests.** `--case DRIVER-106`.

**Cost.** A cascade reads the named row of each child that it would spare, if a key's type has changed. That was not measured.

**Second fix.** The child was still spared if the named row had been renumbered, or the node lacked it. The migration's commit, when both statements have run, now names the new parent
of each child that was under its named row before. It costs a scan of the children, and a cell for each that has another parent.
