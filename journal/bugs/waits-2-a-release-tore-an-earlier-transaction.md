# WAITS-2: a release tore an earlier transaction

Found by an independent model-run test of 0.4.0.

**How it showed.** Half of a writer's second transaction was lost and released. A tablet then showed half of its first, which the depot had whole.

**Cause.** A release waived every position of its lane up to the lost one.

**Fix.** It records how far the lane survives on the depot, staged batches included, and a dependency is lowered to that (`members/src/roster.rs`). Ranges chain after a second loss.

**Tests.** `release_tears_an_earlier_transaction_that_was_not_lost`, and `a_release_lowers_a_dependency_and_one_of_0_4_0_waives_it`.

**Cost, and what is left.** The record has a third field. Earlier records, and the positions that a salvage gives up, still have no lower bound.
