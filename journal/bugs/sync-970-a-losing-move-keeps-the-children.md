# SYNC-970: a move that lost kept the row's children

**How it showed.** A wrong answer and a stall, but no loss. A child stayed in the scope to which a losing move of its parent had taken it, so the nodes of the parent's scope lacked it.
A tablet that saw both the parent and the child's departure would [fetch](sync-312-an-open-move-pulls-a-row-back.md) the child, and so held its depot's batches back for good.
Seed 5495028 of `urgent_transactions_among_moves_tear_nothing` found it at `ddfe1f6c`. `SIDING_ROW=02ce905a` traces the parent there, and `0520c147` the child.

**Cause.** A large merge looked at a child only if its parent's location changed, or if the parent had been in several scopes before the merge. A losing move changes no location.
The parent had one fragment, because the other was collected. The same holds for a living row whose winning move only gave it a new parent. Small merges look at every child that they move.

**Fix.** A large merge also looks for the children of a row that it first finds to have been in another scope (`write` in `store/src/write/chunk_merger.rs`).

Our first guess was that the child had been looked at a round before its parent got the shared fragment. A fix for that changed nothing: children are moved only after all rows are staged.

**Test.** `a_child_comes_back_from_a_move_that_has_lost_in_a_merge_of_any_size` fails without the fix, and needs no restore, collection or urgent transaction.
A first form of it, with two linked nodes, passed either way. Probably the loser brought the child back itself.

**Cost**, by reasoning. A search for children for each such row of a large merge.
