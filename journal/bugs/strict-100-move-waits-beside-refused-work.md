# STRICT-100: a move waits beside work that rests on a late change (open)

**How it shows.** A tablet has a table that only a distrusted depot knew of, and has put a row into it. Its other inserts and updates are delivered, but its moves between scopes are not. On a depot that was made a tablet
while it was away, nothing is. The same happens if the distrusted depot wrote rows that no other depot has, or if the moved row's proof has another node's signature. Nothing is lost, `reached_depot()` is false, and
`siding.peers` says how an administrator accepts the change.

**Cause.** What is left of [STRICT-80](strict-80-demoted-depot-with-a-late-change.md) and [STRICT-81](strict-81-move-cannot-pass-a-late-change.md). Such work passes only in whole scopes, and one row that cannot pass keeps its scope back.
If that is the global scope, it keeps all of them back.

**Fix.** Neither of these was built.

- *Footprints on depots* would make a demoted depot as good as a tablet. Each commit of every depot would pay for that, and each row that it locks, in memory that nothing limits.
- *Moves as early transactions.* A move's copies need the places of their originals, or a node that holds the new scope and a third one shows half of an earlier transaction. Where that one has gone early itself, its places are
  never covered, and nothing records its new ones. A later edit of the moved row has no footprint either.

**Test.** `move_cannot_pass_beside_a_row_that_rests_on_a_late_change` is expected to fail.
