# SEC-43: a tablet's last writes in a scope were lost with the mate that took them over

**How it showed.** A tablet whose only `--peer` was a mate was given other scopes. It handed the old one to the mate and dropped it. The mate was stolen, or just
broke, before it reached a depot, and the writes were on no node.

**Cause.** A node that was given no depot to call gave a scope up on the word of any peer that it was given.

**Fix.** It first waits until a depot has signed for its own commits in that scope. The depot's statement comes through the same peer.

**Tests.** `the_last_writes_in_a_scope_outlive_the_mate_that_was_to_deliver_them`, and `a_tablet_gives_a_scope_up_through_a_mate_once_a_depot_has_its_last_writes`.

**Cost.** While no depot can be reached that way, such a tablet keeps the old scope on its disk. It gets its new scopes meanwhile.

**A second cause.** A statement is of heads. A mate with altered software can relay the heads and leave the rows out, and they were then lost when the scope was dropped.

**Second fix.** A tablet deletes its copy only on the word of a depot, or of a node that may invite and so could make itself one. On a mate's word it hides the scope,
and hands it over again when it meets such a node. `siding.fingerprint` and seeds leave a hidden scope out.
`the_last_writes_in_a_scope_outlive_a_mate_that_relays_only_their_head` shows it.

That at first kept the scope's undelivered attachments from a regional depot, since no shown cell referred to them. They now go to a peer that holds the hidden scope.
`photographs_reach_a_depot_through_a_regional_one_after_their_scope_is_gone` showed it.

Fingerprints in the statement would not do. The tablet no longer receives the scope, so it cannot tell a row that was overwritten from one that was left out, and
deletes are in no fingerprint.

**Its cost.** A tablet that only ever calls such a mate keeps the old scope on its disk, and its right to write there does not lapse without `siding.distrust`.

**A third cause.** A hidden scope that was given back was dropped on the mate's word, to make way for a new copy. That did not even wait for a depot's statement, since the scope was no longer a lost one.
To wait for a depot would leave an honest crew behind a regional depot without its region for good (`a_scope_that_was_given_up_through_a_mate_can_be_given_back_through_it`).

**Third fix.** The tablet keeps its copy, and fetches from the mate what that has missed, as if it had been offline. The scope is gained by the rule for a new one, which now also covers the needs of its own old heads
(`unmet_by_gaining` in `sync/src/apply/readiness.rs`). The merge goes through all of its rows, and so indexes them and forwards what they have missed (`show_again` in `store/src/gc/forget.rs`).
What the mate has left out reaches a depot by repair. The mate can still delete those rows, as it can any in its scopes.

`a_hidden_scope_comes_back_with_the_row_that_a_mate_leaves_out` shows the lost row. `the_last_writes_in_a_scope_that_is_given_back_outlive_such_a_mate` looks at the dropped heads, since its honest mate sends the row back. The simulation's `hidden.rs` has a second kind of run, with photographs and with rows that are collected while their scope is hidden. The case `hidden_region_catches_up_with_all_that_it_has_missed` has migrations.

**Its cost.** That merge reads every row of the scope, and a change of the schema waits for it. Less crosses the link than before. No format changed.

**Second reading.** The test of the relayed head (95ac6399) now waits for the scope to be hidden, where it waited for it to be dropped. Its assertion is the same, and it also demands
that the copy goes in the end, so it is stricter.
