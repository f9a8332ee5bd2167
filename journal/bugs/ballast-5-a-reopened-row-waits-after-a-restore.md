# BALLAST-5: an edit of a reopened row waits for a release after a restore

**Found by** an independent model-run check of [ageing](../ageing.md).

**How it showed.** The head office reopened an aged defect, which came back to the tablet. The tablet edited its inspection, and the head office was restored from the backup before the reopening. It showed the defect as closed, and held the tablet's edit back until `siding.release`. After that it had both changes.

**Cause.** Probably that the reopening is a client's write in the aged period, which no tablet holds. So it is lost as a position, although the carry has copied its values. A row that comes back by a new time, or by a reference, needed no release.

**Tests.** `--case BALLAST-5`.

**Why it is open.** The lost position is a client's transaction, which may have written other aged rows that no tablet has. To skip it could show half of that, so it is for an operator to release. To carry the row in the client's own
transaction would spare only those that write nothing else there. That was reasoned about, and not built.
