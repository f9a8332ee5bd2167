# REGION-5, LEDGER-14: `wait_for_sync` was true although no depot had the commit

**Found by** an independent model-run test of regional depots.

**How it shows.** A tablet's depot was giving the tablet's scope up. `wait_for_sync` was true, and the commit was on no other node.

**Cause.** A scope counted as served while the depot still showed it.

**Fix.** `Session::served_scopes` gives only scopes that the peer both shows and is to hold.

**Test.** `wait_for_sync_is_true_beside_a_depot_that_no_longer_takes_the_scope`.

**Cost.** One look-up of the peer's rights.
