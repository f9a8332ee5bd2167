# SYNC-312: an open move pulls back a row that has left

**How it shows.** A tablet's transaction moves a row. Before it commits, a merge takes the row to a scope that the tablet lacks, and brings the rest of a transaction that wrote the row there. The commit
brings the row back, and the tablet shows half of that transaction.

**Cause.** A mover clears its own arrivals, since it has shown those rows whole (`Clerk::vouch`). That was true when the statement ran, and no longer at the commit.

**Fix.** The commit fails with `40001` (`Terms::check_moves`), as in PostgreSQL when a row has gone to another partition. To accept it would put the table in doubt for as long as the tablet is offline.
A large commit looks at all of its rows before it takes the commit lock, and then only at those that were written since.

**Test.** `open_move_pulls_back_a_row_that_has_left_and_shows_half_a_transaction`, `large_open_move_pulls_back_a_row_that_has_left`, and seed 12 of `any_mixture`.

## What is left

Two other changes can take a row back, and clear it as wrongly. The half lasts until a node with both scopes has had the move.

- A child that had left follows its parent back. Seed 1030 of `stay_deleted_whatever` ends that way at 5013c055. The seed no longer fails, but no change was aimed at it.
- A strict copy is settled, which cannot be refused. This is from reading the code.
