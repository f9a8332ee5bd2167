# STRATA-7: beside `VACUUM FULL`, the 127th commit of some size waited for its end

**Found by** an independent model-run test of the store's segments.

**How it showed.** A client inserted 600 rows at a time. The 127th commit took 22 s of the 25 that the rewrite did.

**Cause.** The purge held the lock on all rewriting for its whole pass. New layers piled up, and at 128 a change must first rewrite some, under that lock.

**Fix.** The purge reserves the layers that it began with, and takes its steps with no lock. Others rewrite the layers above those meanwhile.
The two have no segment in common, and neither changes what the layers say of a row. The purge also flushes before it takes the commit lock for its last flush.

**Tests.** `--case STRATA-7`.

**Cost.** Two steps of rewriting can run at once, each with room for a segment.

**Not chosen.** Letting go of the lock between steps. A commit would still wait for a step, which takes 13 s on the case's disk.
