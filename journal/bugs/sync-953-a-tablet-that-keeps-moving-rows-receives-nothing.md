# SYNC-953: a tablet that moves rows in every round trip receives nothing (open)

**How it shows.** In fault seed 7700, with 20 nodes on 8 overloaded cores, many tablets held their full depots' batches back "for word of rows that have moved" while clients went on writing. Their commits took up to 49 s to reach a depot.
That the test below has the same cause is reasoned from those messages.

**Cause.** A tablet that moves a row which has come from a scope that it lacks makes a new arrival. A depot clears that only once it has merged it. So a batch that was made earlier, and names a newer position of that scope, is held.
By the time that the clearance comes, the tablet has made another move. Once a node has met a race (`has_met_race`), a new parent for any row does the same, until it restarts.
Its own work is delivered meanwhile, and one round trip without such a move ends the wait. The held batches are judged again and again, which makes the round trip longer still.

| option | verdict |
| --- | --- |
| The tablet clears its own onward moves, as far as the arrivals that they came from are cleared | Reasoned. It forwards whatever reaches the row's last scope, so that is sound unless another move of the row has raced its own. The merge would have to find that by the row, and a mistake tears a transaction. |
| The same, but only while no row has left the tablet's scopes since its earliest move that is not cleared | Reasoned. Heads tell that much. But in a fleet as busy as the one that showed this, some row leaves in every round trip. |
| A client's move waits while a connected depot's batch is held | Reasoned. No commit may wait for a peer. |

**Test.** `a_tablet_that_moves_rows_in_every_round_trip_keeps_receiving` is expected to fail.
