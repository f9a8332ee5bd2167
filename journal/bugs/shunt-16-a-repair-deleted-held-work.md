# SHUNT-16: a repair deleted every held batch

**Found by** an independent model-run test of damaged disks.

**How it showed.** A depot that held a destroyed tablet's work back repaired itself from the head office. The work was gone, and the salvage said that nothing was lost.

**Cause.** A batch leaves out all that its receiver had. So a start removed each file that had been made for another database.

**Fix.** After the salvage the node has all of that again, or has listed a loss. So the new database records the numbers of those that it replaces, and their files wait in `staging/set-aside`. They are staged again when the salvage ends or the
damaged database is put back, if they may have the only copy of some commit. A file that was made for a discarded copy is still removed.

**Test.** `held_work_of_a_lost_tablet_outlasts_a_repair_of_the_depot`.

**What is left.** The salvage moves to `salvaged-N/blobs` the large values that no row refers to, so a held batch that has such values may then wait for them. If the damage has taken the database's own number, the files of a node that had been
repaired before are removed as they were. Neither was tried.
