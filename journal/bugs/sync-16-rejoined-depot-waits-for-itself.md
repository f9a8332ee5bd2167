# SYNC-16: a depot that joined again waited for itself

**How it showed.** `wait_for_sync` was false until a restart, on a depot whose own address was among its peers.

**Cause.** Taking up a new invite cleared every address's refusal, also the one that marks the node's own address.

**Fix.** That mark stays.

**Tests.** The case `rejoined_depot_waits_for_itself`.

**Cost.** None.
