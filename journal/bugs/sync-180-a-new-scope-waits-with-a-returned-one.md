# SYNC-180: a new scope waits with one that comes back

**How it shows.** A tablet is given a scope back, together with a new one, by a depot that lacks its last writes in the first. That scope rightly waits ([PROM-77](prom-77-scope-comes-back-without-own-write.md)), but so does the new one,
until the depots have synced. `siding.peers` says that the batch is held back.

**Cause.** The gained scopes come in one offer, which is applied whole or not at all (`unmet_by_gaining` in `sync/src/apply/readiness.rs`).

**Tried, and undone.** The tablet turned such an offer away when its manifest arrived, asked for the other scopes in a round of their own, and then asked for all. That passed the test, but on short connections
the tablet then received nothing at all ([SYNC-220](sync-220-offer-turned-away-on-every-connection.md)). To mend that, it would have to remember across connections and restarts which scopes a peer cannot offer yet,
or apply a part of an offer. Both are new mechanisms, for what is only a delay.

**Fix.** The tablet already remembers which scopes it has written in. It asks a peer for those only once it holds the other new ones that the peer may send (`new_scopes_first` in `sync/src/session/round.rs`).
No offer is turned away, so short connections add up. It costs one more round.

**Test.** `a_new_scope_does_not_wait_with_one_that_comes_back`.
