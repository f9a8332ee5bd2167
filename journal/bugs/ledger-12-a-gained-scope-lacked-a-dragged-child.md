# LEDGER-12: a gained scope lacked a child that had gone there

Found by an independent model-run test of 0.4.0.

**How it showed.** A tablet inserted two children in one statement, and a depot dragged one to another scope. The tablet gained that scope from a mate that lacked the child, and showed only the other.

**Cause.** A drag's old half depends on nothing, since a node with both scopes forwards the row itself. Gaining a scope forwarded nothing.

**Fix.** The merge that gains a scope also takes the stored rows that live there (`store/src/write/gaining.rs`).

**A failed attempt.** The first form gave the merge an empty change for each such row, and the merge passed over them as unchanged. It now forwards them (`Joiner::comes_into_sight`).

**Test.** `gained_scope_has_the_child_that_went_there`.

**Cost.** Gaining a scope reads every stored row once.
