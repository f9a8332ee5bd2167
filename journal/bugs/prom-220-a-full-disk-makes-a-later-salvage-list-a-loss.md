# PROM-220: a salvage lists a loss that is none, if the disk was once full

This came with `rows/OWN-HEADS`, the note by which a salvage tells what it has lost ([STORE-11](store-11-losses-are-listed.md)). The case passes on 737ac3f, which lists no losses at all.

**How it shows.** In fault seed 950006, with 9 nodes. A depot's disk was full for a few seconds. In the same run of the node, 17 s later, its log was damaged in a part that its peers had.
It mended itself, and every node then listed an `incomplete` entry with no table, which stays until `siding.dismiss`. No write was missing.

**Cause.** The note is written after each commit or merge, and `write_at` (`store/src/rocks/own_heads.rs`) ignores a failure. If the disk fills between the two, a head's record stays as it was until that head moves again.
Later headers are written, and their sum counts the lost record. So the salvage takes the note for out of date, and cannot rule a loss out. In that run the records were 138 positions short of the sum.
Each start writes the note anew, which ends this.

**Not tried.** It was found by the last check, and there was no time for a fix. The note could remember that a write has failed, and write all of its records again with the next header.

**Test.** The case `salvage_lists_a_loss_after_the_disk_was_once_full` is expected to fail. Its control is `salvage_lists_no_loss_if_the_disk_was_never_full`.
The fault run was left as it is, so it can meet this again, as a breach of `ConflictsListed`.

**How it ended.** After a failed write, the next header brings all records with it. The case passes unchanged.
