# SYNC-60: a tablet that changes its scopes can lose sight of its own update

**How it showed.** In seed 1012 of `record.py`, one tablet replaced the same value twice. It had updated a row in region 2 and delivered that to one depot, and was then given region 3 instead.
Another depot, which lacked the update, had moved the row to region 3. The tablet got the row from there as it was before its own update, and updated it again. 737ac3f has it too.

The first update is on a depot, and shows once the depots have met, unless a later write has won. But `SET n = n + 1` loses a step, as it would between two nodes.

**Cause.** Giving a scope up deletes all that the tablet knew of its rows, its own writes included. The moved row's batch needs only the move, whose depot never saw the update.

**Why it was long left open.** Take the case's state, with the first depot out of reach for an hour. The other depot has the row in region 2 without the update, and nobody in reach has the update: the tablet
has handed it over and given the scope up. The tablet can then do one of three things.

- Show the row as that depot has it, which is this bug.
- Hide the row, or hold the batch back. It then differs from its depot for longer than the 60 s that are promised, and for good if the first depot is lost.
- Still have its update, and give it to this depot too. The depot may not show that without what it rests on, so the tablet would keep all of region 1 until each of 40 depots had it. A scope could then not be taken from a tablet while any depot is away.

The first is the least harm. A scope that is given back [does wait](prom-77-scope-comes-back-without-own-write.md), since its heads say whether the tablet's writes are there. That does not carry over:
the tablet is sent no heads of the old scope, and any of 40 depots can move the row at any later time, so every batch of every peer would have to prove that its makers had the update.
[SYNC-19](sync-19-writer-that-knows-of-no-move.md) is the like for another node's write.

**The argument was checked again.** The three cover all that the tablet can show. To show the row and only refuse a second update would save the lost step, but the read is as wrong. It would also take a record of every row that the tablet has ever written
in a scope that it gave up, and would refuse those updates for good if the first depot is lost.

**Fix.** The second of the three. The tablet lists its last positions when it stops showing a scope, and takes no row from there until those are cleared for it ([borders.md](../borders.md)).
If they are lost with the first depot, `siding.release` with the tablet's name ends the wait. It costs one head for each scope that a node gives up after writing in it.

**Test.** The case `tablet_that_changes_region_loses_sight_of_its_own_update`.
