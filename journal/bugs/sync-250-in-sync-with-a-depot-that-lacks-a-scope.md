# SYNC-250: a tablet was in sync with a depot that lacked one of its scopes

**How it showed.** A tablet of regions 1 and 2 called only the regional depot of region 1. `siding.wait_for_sync` and `in_sync` were true, while nothing of region 2 came or went.

**Cause.** Both went by the scopes that the two nodes share.

**Fix.** If a depot is among those asked, they must hold all of the tablet's scopes between them, and `siding.peers` names a scope that none holds. What a peer holds is taken from its applied batches.
Its rights would not do, since a depot that was just given a scope has yet to fetch it. When it has, all are asked again, so that the tablet's own writes there are covered.

A tablet that asks only mates, and a depot that asks anyone, still go by the shared scopes. Otherwise a crew with different regions could never wait for each other.

**Tests.** `cases_sync_serving.py`.
