# TOOLS-24: mates that start after their depot is lost call no stand-in

**Found by** an independent model-run test of the fixes for readiness and receipts.

**Cause,** by reading. A `--peer` that has not answered is not known to be a depot, so the mate counts as a way out.

**Open.** No fix has been tried. `mates_that_start_after_their_depot_is_lost_call_no_stand_in` is expected to fail.
