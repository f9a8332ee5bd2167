# DRIVER-406: a repeated attachment won

**Found by** an independent model-run test of clients.

**How it showed.** A tablet saved a whole row, with a photograph that it had not cached. That beat a concurrent new photograph, which was only listed.

**Cause.** [PHOTO-2](photo-2-writing-a-lost-value-again.md) takes the same bytes for a repair whenever the node has no sound copy.

**What failed.** A tablet's `UPDATE` that sets other columns too was taken only to repeat another node's attachment, unless that was known to be damaged or lost.
The wrong guess was that another node then has the bytes. An independent model-run test let the author die first, and the save dropped the only copy (TOOLS-433). That is worse, so it was undone.
A fix must keep the bytes in custody without writing the cell.

**Tests.** `--case DRIVER-406` is an expected failure, and `--case TOOLS-433` passes. So does `--case TOOLS-438`, in which that fix made an offline save fail with `58P01`.

**Fixed in 0.6.0,** and all three pass. The statement stores the bytes under the name that the row already has, takes them into custody and writes no cell (`Blobs::resupply`). A rollback does not take that back, which does no harm. An ordinary value that the node has lost is still written anew, since it travels only with its cell.
