# CRAMP-4: on a cramped disk, deleting wide rows frees nothing

**Found by** an independent model-run test of compaction in steps.

**How it shows.** A depot has 2,400 rows of 12 kB from small commits, on a disk of 1.7 times its folder. It deletes 2,300, and inserts new ones. The disk is full before as many are in, with nearly all the deleted rows still on it.
A further `DELETE` and `VACUUM FULL` then get `53100`. 0.7.0, which went by levels, takes them all, and by levels a `VACUUM FULL` also fitted after such a delete.

**Cause.** Read, and the control agrees. `weight` in `rocks/compaction_steps.rs` takes a file to make no more obsolete than its own size, and 32 bytes for each deletion. A deleted loose row is a few dozen bytes over 12 kB.
So its file is never due, and `push_down` refuses it even when others are, since more than `FANOUT_MAX` times its weight lies beneath. Rows in segments are freed by their rewrite.

**Fix.** A deletion weighs as much as the average key of the database.

**Tests.** `--case CRAMP-4`. Control: `cramped_depot_gets_back_the_room_of_wide_rows_from_one_commit`.
