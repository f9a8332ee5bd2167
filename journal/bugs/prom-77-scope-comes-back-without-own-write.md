# PROM-77: a scope that a tablet is given back can lack the tablet's own last writes

**How it shows.** A tablet updates a row, hands its scope over to one depot, and drops it. Another depot, which has not heard from the first, gives the scope back. The tablet then shows the older value, and an update
that builds on that beats its own earlier one, as another node's would. The earlier write is safe on the first depot. The case was written to explain two transactions of one node that replaced the same value in seed 1012 of
`record.py`. That record is lost, so it is not known whether this was its cause.

**Cause.** A gained scope is shown as soon as one peer's copy of it is whole, as on a new tablet.

**Why it stays.** The tablet knows how far its own writers had come (`dropped_heads`), and could hold the scope back until a peer has that much. It would then lack the scope for as long as the depots are apart, and for ever if the first
one has lost its folder, unless `siding.release` learns of this wait. That has not been tried. Before giving a scope back, call `siding.wait_for_sync` on the depots.

**Test.** `scope_comes_back_without_the_tablets_own_write` is expected to fail.
