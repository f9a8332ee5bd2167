# SEC-43: a tablet's last writes in a scope were lost with the mate that took them over

**How it showed.** A tablet whose only `--peer` was a mate was given other scopes. It handed the old one to the mate and dropped it. The mate was stolen, or just
broke, before it reached a depot, and the writes were on no node.

**Cause.** A node that was given no depot to call gave a scope up on the word of any peer that it was given.

**Fix.** It first waits until a depot has signed for its own commits in that scope. The depot's statement comes through the same peer.

**Tests.** `the_last_writes_in_a_scope_outlive_the_mate_that_was_to_deliver_them`, and `a_tablet_gives_a_scope_up_through_a_mate_once_a_depot_has_its_last_writes`.

**Cost.** While no depot can be reached that way, such a tablet keeps the old scope on its disk. It gets its new scopes meanwhile.

**What is left.** A statement is of heads. A mate with altered software can relay the heads and leave the rows out, and they are then lost when the scope is dropped.
`the_last_writes_in_a_scope_outlive_a_mate_that_relays_only_their_head` shows it, and is expected to fail. Two fixes were weighed, and neither was built. Both would have
an honest tablet keep the scope, and its right to write there, until it meets a depot:

- To give a scope up only to a depot does so always.
- To have the statement cover the rows' fingerprints does so whenever anybody has since changed one of those rows. The tablet no longer receives that scope, so
  it cannot tell a row that was overwritten from one that was left out.
