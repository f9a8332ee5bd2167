# SYNC-975: the check misses some of what a depot passed

**How it shows.** Seeds 5240010 and 5310182 of `moves_late_scoping_restores_and_salvage_hold_when_crossed` fail at `ddfe1f6c` with "could read". In each, a tablet shows one insert without a write to an unrelated row that its author could have read.

**Cause.** The insert passed a regional depot's held batch at a full depot, which [the guarantees](../../docs/guarantees.md#whole-transactions) allow, and went on to the tablet.
A tablet is excused only for what the check found missing on that depot. Here the depot lacked the write too, but its rows did not show that.

| seed | on the full depot | on the tablet |
| --- | --- | --- |
| 5240010 | Transaction 51 passed a row's insert and its delete. The depot had nothing of the row, which the check takes for a collected one. | It had the insert from a mate, so it missed the delete. |
| 5310182 | Transaction 49 passed the move of a row into the global scope. The depot had the row's values in the old scope. | It does not hold the old scope, so it missed those values. |

**Fix.** The product is unchanged. The check on the depot also notes each cell that the depot lacks in the scope where it was read, if a regional depot that it holds back has that cell at a place which the depot has yet to cover.
Other nodes are excused for that transaction and that cell alone.

**Test.** `lanes_may_pass_a_cell_that_only_a_tablet_misses` runs both seeds. Seeds 5600000 to 5600149 pass. With the fix of SYNC-922 taken out, both of that bug's seeds still fail with "could read".
