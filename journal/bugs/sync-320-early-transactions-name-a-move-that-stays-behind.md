# SYNC-320: early transactions name a move that stays behind

**How it shows.** A depot holds a tablet's batch back, and that has a move. The tablet sends its unrelated transactions ahead. A client of the depot then updates the moved row, still in its old scope,
together with another row. A third node that has the move, and lacks the old scope, shows half of that transaction.

**Cause.** Reissued heads copied all crossings of the tablet's lanes, the held move's too. A node that gets a crossing into one of its own scopes takes the move for seen, and writes a departure.
So the depot's awareness said that its later writes were to none of the rows that had left.

**Fix.** Reissued heads name only crossings into the scopes that their transactions wrote, and no exit beyond what the peer has (`reissue.rs`, `crossings_of`). A transaction goes ahead only if the peer has every
cell of its rows, so it needs no others.

The other cure was to write no departure for an exit that the node does not cover. It was not tried: if the exit is lost and released, the old scope's nodes would wait for good.

**Test.** Seed 33 of `a_table_that_is_given_scopes_loses_no_edit_and_tears_nothing`. With the fix its events are the same up to where it tore. There is no case on real nodes.
