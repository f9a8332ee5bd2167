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
Going ahead in doubt would have cost the tablet its table. So in 0.6.0 forwarding was no fetch if the mover's head there covered the move, and the row had its old values until the repair.
At first that held only for small merges, since a large one gave its placer the heads only at its end.
A drag has its parent's rank and no mover, so the rule cannot tell a lost child.

**A lost child held a depot's batch for good.** That was only reasoned, until `a_tablet_gets_from_its_depot_a_returning_child_that_a_mate_has_lost` showed it. The mate's batch was called off and stayed staged, so the depot left out all that it claimed to have, the child included.
Now no other peer leaves out what a tablet's called-off batch has, and a merge is tried again if a depot's rows reach further back than before. That costs a second download of such a batch.
A tablet that meets only the damaged mate still waits until it calls a depot.

**Tests.** `sync/tests/sync/returning.rs`, and the cases of SYNC-312.

## The old values

A node that does not hold everything now forwards nothing into such a hole (`awaits_repair` in `moves/forwarding.rs`), and the placer's exception is gone. The row is out of sight until the repair.
We had objected that its transaction then shows without it. But the tablet has shown just that since it took the mate's heads, as it does for any row that a mate leaves out.
A full depot still forwards, since it has every scope that the row was written in, and its values may be all that is left.

**Test.** `a_row_that_a_damaged_mate_has_lost_never_shows_its_old_values`.

**Still open:** a row that returns to a scope where the node had it before. Its old cell there says that it has left, and yet makes it count as here, so it shows with nothing forwarded.
We had `Document::is_here` ask where that cell points, and the test passed. But that changed which of the pinned documents are visible (67 of 20,750 winning cells), so it needs a feature, and we took it back.
`nor_does_a_row_that_has_returned_to_an_earlier_scope` is expected to fail.

The cause is wider than moves. By reading, if a mate leaves out a write behind true heads, a node that goes on showing the row has the earlier value until the repair.
Only a damaged node that sent no head beyond its holes would end all of these.

## A salvaged node warns its peers

With real damage and a salvage on a mate, a tablet counted 19,872 of one insert's 20,000 rows, although its depot had them all. So did a regional depot, which passed that on to its crew.

| option (all but the last only reasoned about) | verdict |
| --- | --- |
| The damaged node sends nothing to mates, or leaves the stretch with the holes out | No new format. But a mate that has the writes could no longer repair it, and what only the damaged node has could not reach a depot through a mate. |
| A salvage always takes its lanes back, and depends on the lost places | It announces millions of rows again, and a true loss needs a release. |
| A warning in the round's terms | An earlier attempt, which is lost, had the node warn its peers, and mended tablets but not depots. Terms do not outlast a restart, or go with a batch that is passed on. |
| A warning in the manifest | Steps, pieces, narrowed batches and staging files would each have to carry it, and strip it for 0.6.0. |
| Go by the list of losses | It is global, so a mate with other scopes could bring the end of a warning before the writes. |
| **A warning that is a row of the scope** | Chosen. It is in the very snapshot that lacks the writes, so every way of sending carries it, and 0.6.0 passes it on unread. |

The receiver holds such a batch back until its own store covers the places (`sync/src/apply/losses.rs`). Held work already goes to a full depot, which takes it and says what it lacks too (`store/src/repair/warnings.rs`).

Three things were needed besides. No other peer may leave out what such a batch has, or the depot would leave out the very rows. A repair goes behind the heads, so a batch from before it
must be fetched again. And a restart skipped the frames that had "no requirements", so the first version forgot the warning after a kill, which its case showed.

**Cost.** A salvaged node's older work reaches a peer that lacks the lost places only by way of a full depot, and is downloaded twice. Its new transactions overtake. Other fleets pay one comparison for each item.

A node of 0.6.0 neither warns, heeds nor accepts, and the test of a returning row has such a silent mate.

## A full depot waits for the author

At first a full depot took any such batch, since to wait for every tablet that might have the writes would hold the only copy of the rest back for a week. But one node is known to have had them: their author.
So a warning now says which of its writers are the damaged node's own, and a full depot holds the batch for the others as it does half a transaction. The status names it, and `siding.release` ends it.
It does not wait for an author that is revoked, or that is the depot itself.

**A wrong guess.** We first had the depot wait until its store covered the places, as other nodes do, and spared authors that were damaged too. Seeds 44000056 and 44000212 then never ended, although they released again and again.
A third node's staged batch had the writes, so a release found nothing to give up, and that batch was itself waiting for the salvaged one. Now any batch of the same group will do that is not known to lack them, and the exception is gone.

**Cost.** The salvaged node's older work stays staged at the depot for as long as that author is away. Its new transactions pass.

**Still open.** If the damaged node is the author, nobody knows which mate has a copy, and the depot takes what is left. `full_depot_waits_for_a_mate_that_has_what_its_author_has_lost` is expected to fail.
The author's record of what its peers have acknowledged would name most such mates, but it can be damaged too, or lack the last acknowledgement. To wait always would make every true loss need a release.
A salvaged full depot gives no warning at all, since all of its tablets would then get nothing of that scope until the author came. Neither was built.

**Tests.** `--case salvage_warnings`, and `a_salvage_leaves_no_deleted_row_alive` in the simulation, in which every hold must end.
