# BRINK-4: setting a flag in 500 wide rows stopped all commits

**Found by** an independent model-run stress test.

**How it showed.** `UPDATE forms SET is_read = true` on 500 rows of 300 kB took a tablet to 785 MB, and other commits waited for 1.1 s.

**Cause.** A commit was sized by its changed cells. So it joined a group, which read and logged every whole row under the commit lock.

**Fix.** A commit is charged for the stored rows as it reads them, and leaves the group when it runs out ([the rule](../commit-lock.md)).

**Tests.** `--case BRINK-4`, and `costly_commits.rs` in the store's tests.

**Cost.** Each small commit is rehearsed. One whose rows come to over 4 MB takes turns with the medium commits.
