# YARD-2: a depot that is being retired goes on taking work, which is lost with it

**Found by** an independent model-run test of the operator's tools.

**How it showed.** With two successors, `siding.revoke('old')` succeeds with no `force`. (a) A client of the old depot goes on getting confirmed commits until the depot next calls a peer, about a second on a LAN. With `wipe => true` they are erased: 35 to 46 commits were on no node. (b) No client writes. The old depot's link drops just after the call, and a tablet that was reassigned while it was away returns to it. The tablet hands over its unsynced row and deletes it. The old depot is switched off, as the call allowed, and the row is on no node of the fleet and in no list.

**Cause.** Read, and the controls agree. The word is about one moment (`net/src/fleet/retirement.rs:178`). After it the depot only stops vouching (`net/src/fleet/safety/post.rs:138`): it still commits, and still takes scopes over from tablets. It learns of the revocation only from a later refusal, and obeys a wipe without looking at what it has taken since.

**Open.**

**Tests.** `--case YARD-2`: `depot_confirms_commits_after_its_word_and_is_wiped_with_them`, `tablet_hands_its_only_copy_to_a_depot_that_has_given_its_word`. Controls: `depot_whose_clients_have_stopped_is_wiped_with_no_loss`, `tablet_keeps_its_only_copy_from_a_depot_that_knows_of_its_revocation`.
