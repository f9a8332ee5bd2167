# SYNC-312: an open move pulls back a row that has left

**How it shows.** A tablet's transaction moves a row. Before it commits, a merge takes the row to a scope that the tablet lacks, and brings the rest of a transaction that wrote the row there. The commit
brings the row back, and the tablet shows half of that transaction.

**Cause.** A mover clears its own arrivals, since it has shown those rows whole (`Clerk::vouch`). That was true when the statement ran, and no longer at the commit.

**First fix.** The commit fails with `40001` (`Terms::check_moves`), as in PostgreSQL when a row has gone to another partition. To accept it would put the table in doubt for as long as the tablet is offline.
A large commit looks at all of its rows before it takes the commit lock, and then only at those that were written since.

**Test.** `open_move_pulls_back_a_row_that_has_left_and_shows_half_a_transaction`, `large_open_move_pulls_back_a_row_that_has_left`, and seed 12 of `any_mixture`.

## The rest

Two other changes took a row back, and cleared it as wrongly: a child that followed its parent, and a settled strict copy. Both were reproduced, in the simulation's fleet and on real nodes.

**A wrong guess.** We first had a parent return from the scope that its child was left in. That passed unfixed, because the child's crossing was not cleared for the parent's arrival.
The hole needs a parent that is shown in an old scope after its child has gone ahead, and a mover that lacks the child and vouches for that crossing. A client's own move of that parent does it too.

| option | verdict |
| --- | --- |
| Never drag a child back | Reasoned. A parent then shows without children that one transaction wrote with it. |
| Apply, and let the tablet's statements wait | Reasoned. A depot's move nearly always names a position in the new scope, so a tablet that then went offline would lose the table. Kept for a settled copy, which may be the only one. |
| Refuse to settle | It would keep an acknowledged transaction from its only way into the fleet. |
| **A node vouches for no row that it last saw leave for a scope which it lacks** | Chosen. |

Every location that a node writes passes `Placer::place`, which is now told where the row was. So the rule covers moves, drags, forwarding and adoption alike, and `Terms::check_moves` is gone.
A client's commit is refused, a tablet's merge is called off if it would be in doubt, and all else goes ahead in doubt.

No heads foretell such a merge, so sync remembers it (`staging/called_off.rs`). We first knew it by its transfers' ids. But a small transfer is used up by the attempt and sent again, and the nodes never stopped talking.
It is now known by the heads that it brings.

**Cost.** A large commit is refused at its end, and no longer at its start. While a merge is held, each further batch that could join it, and each other merge, leads to one more attempt.
A small batch is held, and so passed on, only once its sender has been quiet for a round trip.

**A hole looked like a fetch.** In seed 27 of `rows_that_have_moved_stay_deleted`, a tablet got the heads of a move's new scope from a mate that had lost the row. The depot's batch then told the old scope
where the row had gone, so the tablet forwarded its old values, and called that merge off for good: no batch brings what heads cover, and a repair waits for equal heads.
Going ahead in doubt would have cost the tablet its table. So forwarding is no fetch if the mover's head there covers the move (`Placer::fills_a_hole`), and the row has its old values until the repair.
At first that held only for small merges, since a large one gave its placer the heads only at its end.
A drag has its parent's rank and no mover, so the rule cannot tell a lost child.

**A lost child held a depot's batch for good.** That was only reasoned, until `a_tablet_gets_from_its_depot_a_returning_child_that_a_mate_has_lost` showed it. The mate's batch was called off and stayed staged, so the depot left out all that it claimed to have, the child included.
Now no other peer leaves out what a tablet's called-off batch has, and a merge is tried again if a depot's rows reach further back than before. That costs a second download of such a batch.
A tablet that meets only the damaged mate still waits until it calls a depot.

**Tests.** `sync/tests/sync/returning.rs`, and the cases of SYNC-312.

**Still open:** the old values that such a row shows until the repair. No proof says that this must be: the tablet could hide the row instead, but would then show its transaction without it.
`a_row_that_a_damaged_mate_has_lost_never_shows_its_old_values` is expected to fail.
