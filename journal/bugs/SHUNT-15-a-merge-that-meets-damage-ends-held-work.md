# SHUNT-15: a merge that meets a bad block destroys the held work in it

**Found by** an independent model-run test of the fix that keeps held work through a failed merge.

**How it showed.** A depot held the only copy of a destroyed tablet's 6,001 updates. When the other half came, the merge read a bad block, and the staging file was deleted. The block then read well again, but the updates were gone, and nothing was listed. 0.7.0 does the same.

**Cause.** `replica/task.rs` spares `may_be_only_copy` only for `is_bad_disk` errors. `Damaged`, like any other error, makes the whole group `Failed`.

**Open.** The fix of CREW-9 leaves it.

**Tests.** `held_work_of_a_lost_tablet_outlasts_a_merge_that_misreads_a_block`, and the control `held_work_of_a_lost_tablet_outlasts_a_query_that_misreads_a_block`.
