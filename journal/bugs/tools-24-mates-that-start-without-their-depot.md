# TOOLS-24: mates that start after their depot is lost call no stand-in

**Found by** an independent model-run test of the fixes for readiness and receipts.

**Cause,** by reading. A `--peer` that has not answered is not known to be a depot, so the mate counts as a way out.

**Fix.** While any `--peer` is unknown, only depots count as ways out.

**Test.** `mates_that_start_after_their_depot_is_lost_call_no_stand_in`.

**Cost.** A tablet that names only mates calls a stand-in until each of them has answered once.
