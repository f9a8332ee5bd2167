# LULL-2: a weak tablet gathers more steps than its disk can merge, and then takes none

**Found by** an independent model-run test of [decoding before merging](../decoding-first.md).

**How it showed.** A tablet with a disk of 210 MB fetches ten commits of 10,000 rows of 1.5 kB, which fit. On a part of a core it stops at 50,000 or 60,000 rows, with over 110 MB free, and says that it has no room.
By the code, it asks again after ten minutes. The program from before merges were held back fails too on 0.15 of a core, where steps pile up behind a merge. It passed its one run on 0.3, where today's failed two of three. 0.7.0 fails on 0.15 too.

**Cause.** Read, and the control agrees. A tablet merges all the steps that wait at once. The hold's guard reckons with 1,024 bytes a row, whatever has been staged (`ROOM_FOR_EACH_ROW` in `replica.rs`), and the portion takes no account of room (`earliest` in `apply/scheduler.rs`).
When the merge fails, every step is thrown away, and none is tried alone (`abandon_merge` in `staging/shortage.rs`).

**Fix.** A tablet merges no more steps together than leave it four times their staged bytes free, and at least one. No merge is held back or paused unless there is room for twice what has arrived (`has_room_to_gather` in `apply/rush.rs`).

**Left.** The factor is a guess, and takes no account of indexes. A merge that fails all the same still throws away all its steps.

**Tests.** `--case LULL-2`: `weak_tablet_takes_a_backlog_of_wide_rows_that_fits_its_disk`. Control: `tablet_takes_a_backlog_of_wide_rows_that_fits_its_disk`.
