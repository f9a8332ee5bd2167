# SYNC-134: a scope came back with a row that the tablet had moved out of it

This was left by the fix of [PROM-77](prom-77-scope-comes-back-without-own-write.md).

**How it showed.** A tablet moved a row from scope a to b, and handed both over to one depot. Another depot, which had not heard from the first, gave a back. The tablet showed the row in a again.

**Cause.** The tablet remembered its lane only up to the redoable tail. A client's move is in that tail, and a tablet without b cannot redo it.

**Fix.** It remembers the whole lane, all of which the first depot has applied (`drop_scopes` in `store/src/gc/forget.rs`).

**Test.** `a_scope_comes_back_without_the_row_that_the_tablet_moved_away`.

**Cost.** The scope also waits for what the tablet had forwarded there after its clients' last write.
