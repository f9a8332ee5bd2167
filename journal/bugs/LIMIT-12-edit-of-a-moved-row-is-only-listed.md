# LIMIT-12: a restored node's edit of a row that has got its first scope is only listed

- **Found by:** a model-run reading of the manual's limits.
- **How it showed:** A restored tablet's insert shows, while the update and the delete of the same transaction are listed.
- **Cause:** The node had answered the roll call and has forgotten that, so it writes under the row's old id.
- **Not chosen:** A depot could copy the late cells to the successor. But every tablet can write the old id, and cells are not signed, so a stolen one might then edit or delete any such row. [Closing](../closing.md) was made to end that.
- **Fix:** The author forwards its own writes when it hears of the move (`moving/forwarding.rs`). That needs no new trust, since it may write the successor anyway. The cells keep their versions, so sums, lost updates and unseen values merge as usual. A depot then ends the entry. This also applies a fleet's edits after an old copy of its founder has set a rule (LEFT-27), whose test had demanded that they be only listed.
- **First attempt:** It read the late cells from the old row. But a depot has often erased them there by then, to list them in its own scope. So the merge keeps the row in a note.
- **What stays only listed:** a write whose author does not hold the new scope, has been restored again, or has written the successor first.
- **Cost:** The update follows its transaction's inserts by one more round of sync. A forwarded row has one more cell.
- **Tests:** `--case LIMIT-12`, and `a_copy_from_before_the_first_peer_can_give_a_table_its_scope`.

A second model agreed to the changes of tests.

**The rest is fixed.** The author now only signs a claim, and [a full depot forwards the writes](../claims.md). That covers an author that lacks the new scope, a new scope parent, a table that is still being written, and a rule that was unset. That page proves what must stay listed.
