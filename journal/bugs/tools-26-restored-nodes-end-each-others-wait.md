# TOOLS-26: restored nodes end each other's wait

**Found by** an independent model-run test of the fixes for readiness and receipts.

**Cause,** by reading. A peer counts as a holder to catch up with although it is itself waiting for the same scopes. Peers do not tell each other that.

**Open.** No fix has been tried. `two_restored_depots_end_each_others_wait` is expected to fail.
