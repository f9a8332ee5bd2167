# SYNC-951: two checks of the simulation refused what the node does on purpose

Both failed once in about 26,300 seeds at `17eaf216`. Each change widens an excuse.

**A settled copy's doubt goes with its row** (seed 3610123, crossed). `siding.settle` had taken a row back into A on a tablet, which [may leave it in doubt](sync-312-an-open-move-pulls-a-row-back.md). A mate then moved a row from A to the global scope,
and the tablet could not vouch for that either. The check had excused only the first pair of scopes. It now also excuses the same origin in a scope where a row lives that has a fragment in an excused one.

**Tombstones stay for a lost backlog** (seed 3485084, urgent). Three edited tombstones were never collected. A node had sent an urgent transaction ahead, had lost the backlog behind it in a restore, and no longer held the scope.
For such a node they are [kept for a year](sync-600-an-urgent-value-outlives-its-collected-row.md). In runs with losses the check now counts those from the heads, and demands that exactly so many are left.

The fault run asked for the same, and seeds 7808 and 7814 of 21 failed with "keeps tombstones". That they had this cause is reasoned: both revoked tablets that had lost folders, and the first depot kept 35 and 41.
We found no sound way to collect those sooner. A revoked key's folder may still join again and deliver, and its replaced values would then be listed wrongly wherever no depot has a record of them.
So `siding.collection` now says how many are `kept`, and the fault run demands that no other is left. The simulation compares that figure with its own count.
