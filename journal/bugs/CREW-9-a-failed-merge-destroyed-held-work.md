# CREW-9: a merge that did not fit destroyed the held batches in it

**Found by** an independent model-run test of sync.

**How it showed.** A depot held back the only copy of a lost tablet's 60,001 rows. The other half came while the disk was full, and the rows were gone, unlisted.

**Cause.** A merge that failed for the disk discarded its whole group, as if every sender would send again. So did an error in judging the transfers.

**Fix.** A transfer that has once been held work is marked as possibly the only copy, and so is a whole batch of commits that a start finds on disk. It keeps its file through a failed merge, waits for room as a peer does, and is tried again by the node itself. A tablet does not keep a depot's batch in this way, since it needs the room for its own commits.

**Tests.** `--case CREW-9`, also with no sender left to offer anything.

**Cost.** Such a batch keeps its room on a full disk. Its heads and live sets are copied for each merge.
