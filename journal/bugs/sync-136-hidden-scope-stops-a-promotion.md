# SYNC-136: a node that was to hold everything gained no scope while it hid one

The fix of [SEC-43](sec-43-last-writes-lost-with-a-mate.md) brought this to nodes that used to drop the scope.

**How it showed.** A tablet behind a regional depot lost region 1, and hid it. The regional depot lost it too. After `siding.set_all_scopes`, the tablet got none of the regional depot's other regions until it met a depot.

**Cause.** A hidden scope is not fetched, and no set of scopes says "all but these". So such a node asked only for what it showed.

**Fix.** It also asks each peer that is not a depot for that peer's scopes (`Permissions::new` in `sync/src/session/round.rs`).

**Test.** `a_node_that_is_to_hold_everything_gains_scopes_while_it_hides_one`. It cost nothing.
