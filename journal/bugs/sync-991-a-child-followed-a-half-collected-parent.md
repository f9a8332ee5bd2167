# SYNC-991: a late child followed a parent that was half collected

**Found by** seed 44000125 of `a_salvage_leaves_no_deleted_row_alive`. Its salvages had no part in it.

**How it showed.** A tablet held every batch of its depot back, for good.

**Cause.** A parent had gone from the global scope to a and then to b, and was deleted. The depot had collected it in b, without waiting for the author of a late child there. What was left said that the parent was in a, so the depot moved the child to a.
That sent the child to a scope where it had never been. A tablet of b still knew the parent's last move, would have fetched the child back, and so called each merge off.

**Fix.** A child does not follow a deleted parent that has been collected in the child's scope.

**Tests.** That seed, and `a_late_child_does_not_follow_a_parent_that_is_half_collected`.
