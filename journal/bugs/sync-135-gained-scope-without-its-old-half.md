# SYNC-135: a tablet with a hidden scope gained another without the old half of a move

This came with the fix of [SYNC-18](sync-18-lost-old-half-of-a-move.md), and is a sibling of [SYNC-130](sync-130-hiding-tears-a-move.md).

**How it showed.** One transaction moved a row from scope a to b, and updated another in c. A tablet that had hidden b showed the update. It was then given a, took it from a mate that was behind, and showed the row there.

**Cause.** A gained scope need not have an old half that the node can redo. That was judged by all scopes that the node holds, though nothing arrives in a hidden one, or is forwarded from it.

**Fix.** It is judged by the scopes that are shown (`unmet_by_gaining` in `sync/src/apply/readiness.rs`).

**Test.** `a_node_that_has_hidden_the_scope_of_a_new_half_gains_the_old_scope_only_with_the_old_one`. It cost nothing.

**Since then** [clearances and departures](../borders.md) have replaced this fix. Its tests still run.
