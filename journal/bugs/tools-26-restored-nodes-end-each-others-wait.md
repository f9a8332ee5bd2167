# TOOLS-26: restored nodes end each other's wait

**Found by** an independent model-run test of the fixes for readiness and receipts.

**Cause,** by reading. A peer counts as a holder to catch up with although it is itself waiting for the same scopes. Peers do not tell each other that.

**Fix.** The greeting says that its sender is restored and still waits. Such a peer stands only for itself, so two restored nodes that are the only holders still end each other's wait. When it has caught up it says so. That notice can pass the rows that it has gained, so it counts only once a question that is asked afterwards has been answered.

**Tests.** `two_restored_depots_end_each_others_wait` and `new_tablet_ends_the_wait_of_the_depot_that_it_was_copied_from`.

**Cost.** A byte in the greeting. A new tablet waits with the restored depot that it joins through. If every node is restored, and none meets all the others, the operator has to tell one to go on.
