# SHUNT-15: a merge that met a damaged block deleted the held batch that it was merging

**Found by** an independent model-run test of damaged disks.

**How it showed.** A depot held a destroyed tablet's 6,001 updates back. The merge that could at last apply them met a bad block, and the batch was deleted with nothing listed.

**Cause.** A batch that may be the only copy was spared only if the disk was full or took no writes. Damage failed it, as if its sender could send it again.

**Fix.** Damage now counts as a fault of the disk for such a merge. The batch stays, and is tried again after a growing pause or a restart.

**Test.** `held_work_of_a_lost_tablet_outlasts_a_merge_that_misreads_a_block`.

**Cost.** The other peers of that merge wait for the same pause, and the log's hint speaks of free space.
