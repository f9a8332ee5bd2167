# SYNC-60: a tablet that changes its scopes can lose sight of its own update (open)

**How it showed.** In seed 1012 of `record.py`, one tablet replaced the same value twice. It had updated a row in region 2 and delivered that to one depot, and was then given region 3 instead.
Another depot, which lacked the update, had moved the row to region 3. The tablet got the row from there as it was before its own update, and updated it again. 737ac3f has it too.

The first update is on a depot, and shows once the depots have met, unless a later write has won. But `SET n = n + 1` loses a step, as it would between two nodes.

**Cause.** Giving a scope up deletes all that the tablet knew of its rows, its own writes included. The moved row's batch needs only the move, whose depot never saw the update.

**Why it is open.** No fix has been built. The tablet gets the same batch whether or not it once wrote that row, and has nothing left to tell by. It could hold back every peer that lacks its
writes in a scope that it has given up, but then a depot that is lost with those writes would stop it for good. Or it could keep the keys and versions of its writes for ever, and hide such a row until they return.
[SYNC-19](sync-19-writer-that-knows-of-no-move.md) is the like for another node's write.

**Test.** The case `tablet_that_changes_region_loses_sight_of_its_own_update`.
