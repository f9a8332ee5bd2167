# SYNC-18: the lost old half of a move holds a tablet back (open)

**How it showed.** A depot handed a defect from region 2 to region 1, and was restored before any node of region 2 had heard. The tablet of region 1 had all that the client wrote, and was held
back until `siding.release`.

**Cause.** A client's move is a transaction in both scopes, since it is promised to come with the writes that it could have read in each. The depot's own position in region 2 stands for all of
those, and that position is lost with it.

**Why it is not fixed.** Had the depot made another write in region 2 just before, the wait would be right, and the tablet's batch would look the same. To tell the two apart, the new half would have to name
every head of the old scope. A region has one for each run of each of its tablets, and a head has room for 64. It would also name the depot's own, which after one earlier move is a lost half again. So it would
mend the first move in a small fleet and no other, and it was not built.

**Test.** The case `lost_old_half_of_a_move_holds_tablet`.
