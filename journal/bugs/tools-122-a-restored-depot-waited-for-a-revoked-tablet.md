# TOOLS-122: a restored depot waited for a tablet that it refused

**Found by** an independent model-run test of the fixes for restored nodes.

**How it showed.** The only other holder of a scope was revoked in a held batch, and the depot waited for it for good.

**Cause.** TOOLS-101's fix added a held batch's members, and did not remove those that it revokes.

**Fix.** It removes them.

**Tests.** `restored_depot_waits_for_a_tablet_that_it_refuses_as_revoked`.

**Cost.** None known.
