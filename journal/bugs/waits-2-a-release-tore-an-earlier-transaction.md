# WAITS-2: a release tore an earlier transaction

Found by an independent model-run test of 0.4.0.

**How it showed.** Half of a writer's second transaction was lost and released. A tablet then showed half of its first, which the depot had whole.

**Cause.** A release waived every position of its lane up to the lost one.

**Fix.** It records how far the lane survives on the depot, staged batches included, and a dependency is lowered to that (`members/src/roster.rs`). Ranges chain after a second loss.

**Tests.** `release_tears_an_earlier_transaction_that_was_not_lost`, and `a_release_lowers_a_dependency_and_one_of_0_4_0_waives_it`.

A salvage's record has the same bound, which is the head that it kept (`a_salvage_gives_up_nothing_that_it_has_kept`).

## The records of 0.4.0 and before

Those have no lower bound. 0.5.0 and 0.6.0 let them waive the whole lane, and 0.6.0 called that a limit, until [a second attempt at each proof](../limits-that-stand.md) found that a depot's head still tells.

| option | verdict |
| --- | --- |
| Such a record counts only in a depot's batch | Reasoned. A tablet whose two scopes come from two regional depots, or from a mate, would wait for good. |
| It counts in the batch of any sender that shows the scope | Reasoned. A mate that an earlier release has torn would pass the half on. |
| Every full depot states a bound | Reasoned. The lowest bound wins, and a depot that is behind would give up too much. |
| **The depot that made it states the bound, and until then only a depot's batch stands in for that** | Chosen. |

The bound is an ordinary release, written at a start (`Membership::bound_earlier_releases`), so it needs no feature. Another full depot writes it if the maker no longer is one.
We had feared that it would hold back nodes which had applied batches by the old record. They wait only for what the depot has, as after any release.

Until it is there, a dependency is waived if the group has a depot's own snapshot with the head that names it, or if the node already does without it (`Join::has_all_that_survives`).
Without that, a new tablet could not join a fleet whose depots still run 0.6.0. If the maker never starts again, a second `siding.release` writes the bound.

**Cost.** A node of 0.6.0 lists such a release twice, under one id, and still tears as it did.

**What a node cannot tell.** Before the bound has reached it, a node believes a depot that holds the lost scope. That depot may itself show the half, because an earlier release applied it there.
Or it may supply that scope as a new one, and have heard nothing since before the transaction. Its batch is then the same as if the first transaction's half had been lost too.

**Tests.** `release_by_0_4_0_tears_an_earlier_transaction`, and `sync/tests/sync/unbounded_releases.rs`.
