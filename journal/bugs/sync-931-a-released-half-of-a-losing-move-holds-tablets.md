# SYNC-931: the released half of a losing move holds tablets back

**How it shows.** A stall. After a release, all three tablets of one scope hold their full depot's batches back for a move, and nothing is left to release. Seed 724044 of
`urgent_transactions_among_moves_tear_nothing` found it at `190e3cf5`, and `SIDING_ROW=00f9e19d` traces the row.

**Cause.** The trace has these steps:

1. One depot moves the row from the global scope to B. The tablets of A get that.
2. Another, unaware, moves it from the global scope to A, with a later version. It is restored, and only the global half survives, on a tablet of B and C.
3. The first moves the row on to C, which wins.
4. The half in A is released. The depots' global fragment now says that the row went to A, and they have no fragment there.

The rest is reasoned. A fragment that says that its row has left is [not told where it goes next](../moves.md#a-row-that-has-visited-many-scopes), so no depot corrects it. A tablet of A that merges it would forward the row to A,
having last seen it leave for B. That is a [fetch](sync-312-an-open-move-pulls-a-row-back.md), so the merge is called off until the row comes by itself, which it never does.
The three doubts fit that: each is from B to A, with another arrival on each tablet. They name a reissuer's position in B, but any named position would do, so it should need no urgent transaction.

**Fix.** A fragment is told the winning location if its own names a scope that has not heard of that move (`leads_nowhere` in `store/src/write/forwarding.rs`). Only a node that holds that scope can know this.
Our first wording was "a scope in which the row has no fragment", which misses a row that once lived there. Letting the tablet fetch would show a row that lives in C, with old values.

**Test.** `the_released_half_of_a_move_that_lost_takes_no_row_back`, which needs no urgent transaction.
