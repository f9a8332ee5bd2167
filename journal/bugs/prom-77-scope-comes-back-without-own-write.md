# PROM-77: a scope that a tablet is given back can lack the tablet's own last writes

**How it showed.** A tablet updates a row, hands its scope over to one depot, and drops it. Another depot, which has not heard from the first, gives the scope back. The tablet then shows the older value, and an update
that builds on that beats its own earlier one, as another node's would. The earlier write is safe on the first depot. The case was written to explain two transactions of one node that replaced the same value in seed 1012 of
`record.py`. That record is lost, so it is not known whether this was its cause.

**Cause.** A gained scope is shown as soon as one peer's copy of it is whole, as on a new tablet.

**Fix.** A node that gives a scope up remembers how far its clients had written there, and the scope comes back only with those positions (`unmet_by_gaining` in `sync/src/apply/readiness.rs`). Meanwhile the batch
is held back as for half a transaction: `siding.peers` says so, and the other scopes go on. If the depot that had those writes has lost them, `siding.release` of the sender ends the wait and lists the loss.

**Tests.** The case `scope_comes_back_without_the_tablets_own_write`, and `a_scope_comes_back_with_the_tablets_own_writes_or_by_a_release`.

**Cost.** The tablet lacks the scope for as long as the depots are apart. It keeps one local key for each run that wrote in a scope which it has given up. A tablet that is put back to an older folder forgets those.

**Second reading.** The case now stops waiting once the batch is held back (ab2c8399), so by itself it would miss an old value that showed a moment later. The Rust test waits 5 s for that.
The case also demands that the scope comes back with the write, and it fails on af501349.
