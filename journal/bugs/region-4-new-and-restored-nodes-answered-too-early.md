# REGION-4, SUSPECT-3, LEFT-7: new and restored nodes answered too early

**Found by** independent model-run tests of regional depots and of older suspicions.

**How it shows.** A new depot's first answer was 0 of 100,000 rows. A seeded tablet answered without one of its scopes. A restored depot whose link was down for 5 s answered without its own update.

**Cause.** A node stopped waiting once the peers in its reach were done, or after 2 s with none. It also took a peer's rights for what that peer had supplied.

**Fix.** One rule follows the old ones: a node that is new, or that `siding restore` has made, waits while any member in good standing holds one of its scopes in which it has not caught up. It goes by the scopes that peers have served. The refusal names those members, and `siding skip-absent-peers` ends the wait. The first draft began with an empty set of scopes, but every set has the global one, so a restored node with no scope would not have waited.

Many tests restore a node while they keep its peers away. The test rigs then give that command, as an operator would, and the cases of this bug do not use that path.

**Test.** The cases of REGION-4 and those in `cases_catching_up.py`. `nothing_is_lost_when_tablets_are_wiped_beside_changing_depots` checks first answers under faults.

**Cost.** A restored only depot waits for a tablet of every scope, or for its operator.

**Open.** A folder that is put back by hand looks like one that was only moved, which must work offline. `folder_that_is_put_back_by_hand_answers_while_a_link_stalls` is expected to fail.
