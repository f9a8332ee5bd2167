# SYNC-961: a promoted depot between two full ones stalled all three

Found by seeds 71002327 and 71003707 of the [chained simulation](../ending-waits.md).

**How it showed.** A depot hid some scopes, and was then given all. Two full depots reached each other only through it. Each held its batch back for rows of a hidden scope that the other had, and asked for a release although nothing was lost.

**Cause.** A hidden scope is fetched again only once it has been handed over, which takes an applied batch. The node [carried](sync-113-hidden-scope-given-back.md) awaited rows from tablets and regional depots, but never from a full one.

**Fix.** It also fetches from a full depot what another full depot awaits (`sync/src/session/round.rs`).

**Test.** `a_node_carries_a_scope_that_it_hides_between_two_full_depots`.

**Cost.** In that state, rows of the node's other scopes can come twice.
