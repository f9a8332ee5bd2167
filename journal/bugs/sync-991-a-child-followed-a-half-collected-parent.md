# SYNC-991: a late child followed a parent that was half collected

**Found by** seed 44000125 of `a_salvage_leaves_no_deleted_row_alive`. Its salvages had no part in it.

**How it showed.** A tablet held every batch of its depot back, for good.

**Cause.** A parent had gone from the global scope to a and then to b, and was deleted. The depot had collected it in b, without waiting for the author of a late child there. What was left said that the parent was in a, so the depot moved the child to a.
That sent the child to a scope where it had never been. A tablet of b still knew the parent's last move, would have fetched the child back, and so called each merge off.

**An attempt.** We had a child not follow a deleted parent that has been collected in the child's scope. That passed the seed and the directed test, but failed seed 345 of `rows_that_have_moved_stay_deleted`, where two tablets then held their depot's batches for good.
By reading, those had no record of the collection, and would have fetched the child that the depot now left alone. So it was taken out.

**Fix.** Both rules together (`store/src/moves/forwarding.rs`). A child does not follow a deleted parent that has a death record and no root in the child's scope, and no node fetches a child for a deleted parent.
The second ends the stall however two nodes come to disagree.

**A wrong guess.** At first the lack of the root was enough. Seed 22000275 of the scattered runs then left a child behind, although its parent had never been collected. We had ourselves concluded something from what was missing.

**Tests.** `a_late_child_does_not_follow_a_parent_that_is_half_collected`, seed 44000125 with salvages, and seed 345 of `rows_that_have_moved_stay_deleted`.

**Cost.** Such a child stays in the scope where it was written.
