# VOUCH-1: rows in a hole counted as delivered

Found by a model's reading of the code while it fixed [VAULT-1](vault-1-depots-vouched-for-rows-that-they-had-lost.md), and then shown on real nodes of 0.7.0.

**How it showed.** A tablet had heard that its depot had lost 20,160 of its rows. While the repair crossed a slow link, `reached_depot()` was true and `delivered_through` passed the commit.

**Cause.** Acknowledgements, statements and probes all go by heads.

**Fix.** A depot signs position 0 for a scope with holes, and takes no mark for a node that has held such a scope. While a node has own writes that a depot's entry lists as lost, it counts only the depots that report having them.

**Tests.** `rows_in_a_hole_have_not_reached_the_depot`, and `tablets_are_destroyed_as_soon_as_their_work_has_reached_a_depot`.

**What is left.** Once the damaged depot is repaired, a second one that took its heads counts for `reached_depot()` before its own repair. The first then has the rows, so the answer is true.
