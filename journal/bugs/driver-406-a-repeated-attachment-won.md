# DRIVER-406: a repeated attachment won

**Found by** an independent model-run test of clients.

**How it showed.** A tablet saved a whole row, with a photograph that it had not cached. That beat a concurrent new photograph, which was only listed.

**Cause.** [PHOTO-2](photo-2-writing-a-lost-value-again.md) takes the same bytes for a repair whenever the node has no sound copy.

**Fix.** On a tablet, an `UPDATE` that sets other columns too only repeats another node's attachment, unless that is damaged there or listed as lost.

**Tests.** `--case DRIVER-406`.

**Cost.** Such a save no longer repairs a loss that the tablet has not heard of. The row stays listed, and an `UPDATE` of that column alone repairs it.

**What is left.** The bytes are still written anew by the tablet that took the photograph and has evicted it, and by a depot that lacks it, since they may be the only copy. No test shows that.
