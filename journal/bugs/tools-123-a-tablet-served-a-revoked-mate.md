# TOOLS-123: a tablet served a mate that its held batch revoked

**Found by** an independent model-run test of the fixes for restored nodes.

**How it showed.** It sent that mate new rows, and took its writes.

**Cause.** TOOLS-102's fix applied only on depots.

**Fix.** It applies on tablets too, unless the revoked peer is a depot, which may be the only one in reach.

**Tests.** `tablet_serves_a_mate_whose_revocation_is_in_a_held_batch`.

**Cost.** None known.
