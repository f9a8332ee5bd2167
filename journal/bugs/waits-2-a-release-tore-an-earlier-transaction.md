# WAITS-2: a release tore an earlier transaction

Found by an independent model-run test of 0.4.0.

**How it showed.** Half of a writer's second transaction was lost and released. A tablet then showed half of its first, which the depot had whole.

**Cause.** A release waived every position of its lane up to the lost one.

**Fix.** It records how far the lane survives on the depot, staged batches included, and a dependency is lowered to that (`members/src/roster.rs`). Ranges chain after a second loss.

**Tests.** `release_tears_an_earlier_transaction_that_was_not_lost`, and `a_release_lowers_a_dependency_and_one_of_0_4_0_waives_it`.

A salvage's record has the same bound, which is the head that it kept (`a_salvage_gives_up_nothing_that_it_has_kept`).

**Cost, and what is left.** Both records have a third field. Those of 0.4.0 and before have no lower bound, and keep their meaning: nodes have applied batches by them, and would hold each other back if it changed.
`release_by_0_4_0_tears_an_earlier_transaction` is expected to fail.

**In 0.6.0** a release by 0.4.0 is a stated limit, with a case of what happens ([earlier-releases.md](../earlier-releases.md)).

[A second attempt at each proof](../limits-that-stand.md) took that back, since a depot's head still tells. The expected failure is there again.
