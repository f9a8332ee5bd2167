# STORE-40: a mate waits for places that a salvage gave up (open)

**How it showed.** The fault run with seed 72013 never converged. A damaged tablet took its new copy from a depot that had just been restored. From then on the depots held back its mate's batches, waiting for a scope that the mate does not hold.

**Cause.** The restored depot had missed deletes that the tablet had collected. So the salvage left out the damaged database's heads in both scopes (`leave_out_collected_heads`), the tablet's own among them, and saved their cells under new places. The mate still has the tablet's signed head in one scope, which needs the old place in the other. No node will ever reach that place. In the run, the need was for position 406, the damaged database had a readable head at 415, and the lane stayed at the copy's 326. `forgive_lost_needs` mends only the heads that the salvage keeps.

The salvage's losses had no part in it, and no half of a transaction is missing: the depots have every row. So the documents do not call for a release here.

**The way out.** `siding.peers` names the held batch, and `siding.release` of the mate ends the wait. It lists `incomplete` entries although nothing was lost.

**Not fixed.** No fix was tried. The salvage could keep the node's own heads unless their own horizons are past the copy. But such a head would cover cells that were overwritten by others which are saved only in a later commit, and the wait would remain for a tablet whose own writes were collected, or whose head is unreadable. A whole fix has the node tell its peers which places it has given up, once their cells are saved anew.

**Tests.** `mate_waits_for_places_that_a_salvage_gave_up` is expected to fail, and passes with `CONTROL=1`, which collects nothing. `release_ends_the_wait_for_places_that_a_salvage_gave_up` shows the way out. The fault run can meet this when the third depot goes back to an older folder while a tablet that calls only that depot mends. It does not release then, and should not.
