# LEFT-9: two nodes list one late write under different kinds (not reproduced)

**Found by** seed 240 of the [simulation of salvages](../salvaged-heads.md).

**What was tried.** On real nodes, one tablet wrote a row that had no scope, and another wrote it after it had got one. Both were revoked, the row was collected, and both joined again. All nodes listed both writes as `update_delete`, with and without a restore of the depot.

A row now gets a new id as it leaves the global scope, so SQL may no longer reach the seed's state. Rows that 0.3.0 moved, and salvages, were not tried.

**Tests.** `--case LEFT-9`.
