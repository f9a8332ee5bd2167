# SHUNT-16: a depot's repair destroys its held work

**Found by** an independent model-run test of the fix that keeps held work through a failed merge.

**How it showed.** A depot held the only copy of a destroyed tablet's 6,001 updates. It found a bad block in another file, and mended itself from the office. The salvage reported no losses and listed none (C24), but the sound staging file was deleted. 0.7.0 does the same.

**Cause.** `staging/recovery.rs` removes every file whose header names another `replacement`, since a batch leaves out what the old database had. After the salvage the new one has that again.

**Open.** At the least, the loss should be listed.

**Tests.** `held_work_of_a_lost_tablet_outlasts_a_repair_of_the_depot`. The control of SHUNT-15 has the same damage with no repair.
