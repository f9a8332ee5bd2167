# SYNC-180: a new scope waited with one that came back

This came with the fix of [PROM-77](prom-77-scope-comes-back-without-own-write.md).

**How it showed.** A tablet was given a scope back, together with a new one, by a depot that lacked its last writes in the first. That scope rightly waits, but so did the new one,
until the depots had synced.

**Cause.** The gained scopes come in one offer, which is applied whole or not at all (`unmet_by_gaining` in `sync/src/apply/readiness.rs`).

**Fix.** The offer's manifest shows whether it has those writes. If it does not, and it has other new scopes too, the tablet turns it away and asks for the others in a round of their own
(`sync/src/session/postponing.rs`). Once that offer is applied or held back, it asks for all. The rule for what may be shown is unchanged.

**Tests.** `a_new_scope_does_not_wait_with_one_that_comes_back`, and `a_scope_that_comes_back_does_not_wait_with_another`.

**What is left.** If two scopes both wait and the depot then gets the writes in only one, that one waits on until the tablet next connects. A node that is given everything gains all of it at once, as before.

**Cost.** Two more rounds in that state, and what was in flight of the first offer. No message changed.
