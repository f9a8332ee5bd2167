# STORE-19, SYNC-20: a salvage beside a regional depot locked the crew out

**How it showed.** A tablet had unsynced work in a scope that was taken from it, and that its regional depot could not take. After damage it took a copy from that depot, salvaged, and refused
logins until it reached a depot with every scope.

**Cause.** A salvage brings such a scope back older than the rest, so logins wait until it has been handed over. Nobody in reach could take it.

**Fix.** A node that has been salvaged hides the scopes that it has lost and cannot give to its peer, as one does that holds a batch back (SYNC-5).

**Test.** `hidden_scope_is_salvaged_beside_a_hub`, with two controls: offline, and beside a full depot. Also `salvaged_scope_that_nobody_takes_stops_logins`.

**Cost.** None.
