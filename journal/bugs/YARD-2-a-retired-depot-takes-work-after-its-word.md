# YARD-2: a depot that is being retired goes on taking work, which is lost with it

**Found by** an independent model-run test of the operator's tools.

**How it showed.** With two successors, `siding.revoke('old')` succeeds with no `force`. (a) A client of the old depot goes on getting confirmed commits until the depot next calls a peer, about a second on a LAN. With `wipe => true` they are erased: 35 to 46 commits were on no node. (b) No client writes. The old depot's link drops just after the call, and a tablet that was reassigned while it was away returns to it. The tablet hands over its unsynced row and deletes it. The old depot is switched off, as the call allowed, and the row is on no node of the fleet and in no list.

**Cause.** Read, and the controls agree. The word is about one moment (`net/src/fleet/retirement.rs:178`). After it the depot only stops vouching (`net/src/fleet/safety/post.rs:138`): it still commits, and still takes scopes over from tablets. It learns of the revocation only from a later refusal, and obeys a wipe without looking at what it has taken since.

**Fix.** A depot stops taking commits, hand-overs and strict copies before it gives its word, and stays so after a restart.

**With `force`** it was asked nothing, and went on confirming commits even after it had heard. Two rules close that.

- A depot that knows that it is revoked refuses its clients' commits, until it has joined again. A tablet does not, since its clients have no other node and can ask `reached_depot()`.
- A forced wipe first sends a connected depot `Halt`. That stops as for its word, and answers once one other depot has all that it has. The call waits 2 s for a silent depot and 7 s in all, and then goes ahead.

A forced revocation with no wipe sends no `Halt`. That is the command for a stolen depot, and it should neither warn the thief nor wait for more of his writes. What an honest depot confirms in the second before it hears stays on its disk, and comes if it joins again.

**Cost.** A forced wipe can take 7 s. A thief who revokes a depot now also stops its clients' writes.

**What is left.** A forced wipe still erases what a depot could not deliver in that time, or took while it was not connected to the caller. That is what `force` is for. A depot of 0.7.0 is not halted.

**Tests.** `--case YARD-2`: `depot_confirms_commits_after_its_word_and_is_wiped_with_them`, `tablet_hands_its_only_copy_to_a_depot_that_has_given_its_word`, `depot_that_is_wiped_by_force_first_delivers_what_it_has_confirmed`, `depot_that_is_revoked_by_force_takes_no_work_until_it_joins_again`. Controls: `depot_whose_clients_have_stopped_is_wiped_with_no_loss`, `tablet_keeps_its_only_copy_from_a_depot_that_knows_of_its_revocation`.
