# SYNC-18: the lost old half of a move holds a tablet back

**How it showed.** A depot handed a defect from region 2 to region 1, and was restored before any node of region 2 had heard. The tablet of region 1 had all that the client wrote, and was held
back until `siding.release`.

**Cause.** A client's move is a transaction in both scopes, since it is promised to come with the writes that it could have read in each. The depot's own position in region 2 stands for all of
those, and that position is lost with it.

**The first fix.** The move's heads spell out what that position stands for (`store/src/write/old_half.rs`): the writer's last real write in the old scope, and each head that has moved there since. The old half itself
is only *redoable*. A node that holds all the scopes concerned writes it again from the new half, and does not wait. Any other waits for it, unless the sender holds the old scope and so has seen to it. That is the rule
of fellow copies, but it also holds for a head of the global scope, and forwarded copies inherit it.

Each head says how many of its last positions are redoable, so earlier moves and what merges have forwarded can be lost along with the move. A write that the move could have read is still waited for.

**What the simulation then found.** Forwarding does not tell a scope where a row goes next, once that knows it has left. So an old half was not redone if a losing move had been there first (seed 5000 of `settled_late`).
A merge now tells every row's fragment in a scope where a redoable position is missing. The test is `an_old_half_is_redone_although_a_losing_move_has_taken_the_row_away`.

**What that left.** If more than 32 lanes of the old scope have moved since the writer last wrote there (in its first write of a run, that is all of them), the move needs its own position, as before.
That position then stands for those lanes in the moves that follow. The same goes for a transaction of more than 128 scopes, and once in 64 writers that a head has come to name.
Some bound is needed. The restored depot must decide whether it covers a version vector that only the lost one knew, so the new half has to carry that vector, and a head goes with every batch of its lane.

**The second fix** gives up the promise that made a bound necessary. The old scope counts as only read, so a move needs just the places of the values that it copies or overwrites there, and any node's
[departure](../borders.md) stands for its old half. `old_half.rs` is gone, and so is all that asked whether a sender had seen to an old half.

**What is left.** The move is still a transaction in its old scope if it has more than 128 scopes, and once in 64 writers that a head has come to name. To start a new writer instead was only reasoned about:
a copy inherits its source's needs, so with nothing to collapse them they would grow with every new writer.

**Tests.** The case `lost_old_half_of_a_move_holds_tablet`, `the_old_halves_of_moves_can_be_lost_with_their_depot`, `the_old_half_of_a_move_can_be_lost_after_many_lanes_have_moved`,
`a_move_waits_for_the_transactions_that_wrote_its_row_in_the_old_scope` and `a_node_that_cannot_redo_an_old_half_waits_for_it_or_for_another_depots`.

**Second reading.** `an_edit_to_a_dragged_child_is_whole_without_the_other_half_of_the_drag` had demanded the wait that is this bug, and now demands that the edit shows (4f1732ad).
Its check that the edit is whole after every frame is unchanged, and the new tests demand the waits that must stay. It is as strict.

**The rest, reproduced.** `the_old_half_of_a_move_can_be_lost_after_many_writers_rows_have_moved` is expected to fail. It shows that one release ends the wait, and that no row is lost. No further fix was tried.
