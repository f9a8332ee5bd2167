# SEC-19: a tablet that joined after a table was scoped deleted or claimed other scopes' rows through a mate

**How it showed.** A thief gave a mate deletes for the rows of which both have only stubs, and the depot took them from the mate. With a scope in common it could
claim the rows for that one.

**Cause.** A mate that lacked one of the sender's scopes could not tell whether a row had lived there, and so let it pass.

**Fix.** The honest side now brings proof, and the exception is gone. A delete that is copied into the global scope takes the signed link to the row's last scope
with it. A tablet that moves a once-unscoped row extends the link by which it got the row, where it used to say that it had found it in the global scope. A link
counts only if its chain begins with another node's word. The sender's scopes are judged with the whole batch, so a mate that has not heard of a wider scope no
longer refuses an honest delete there, as it could before.

**Tests.** `a_tablet_that_joins_after_a_table_was_scoped_cannot_delete_other_scopes_through_a_mate` and
`a_latecomer_cannot_claim_other_scopes_for_one_that_it_shares_with_a_mate`. The honest side is
`a_latecomer_delivers_moves_and_deletes_of_its_own_rows_through_a_mate`.

**Cost.** A deleted row that was once unscoped and has moved again has one more cell in the global scope, of about 110 bytes for each step, which shows every
node the id of its last scope. No format changed.

**What was left.** Two ways remain. The first cannot be closed while rows are not signed one by one. For the second no fix has been built: those that we thought of would refuse or lose an honest tablet's work, which is no proof that all would.

- The thief relays another node's new head, and puts the write among that node's rows. A depot or an older tablet that had not heard of the rule may really have
  made that write. It had no reason to sign it, so the two batches are the same, byte for byte.
- The thief gives the write to a mate that lacks the rule, or the rows, such as a new one. The thief can leave the rule out, so the mate cannot know. The depot
  can see whose write it is, but the mate's own work comes in the same snapshot and would be refused with it for good.
  `a_latecomer_cannot_delete_other_scopes_through_a_mates_first_copy` shows this, and is expected to fail.

Three more fixes were worked through against the code, and none was built, since each fails on paper:

- *The depot leaves out the cells in a latecomer's lane, whoever brings them.* That refuses nobody. But a new mate that holds the victim's scope forwards the delete there when it gains that
  scope, in its own lane and by its own right. The depot cannot tell that from the mate's own delete. And a mate of another scope would differ from the depot for good.
- *A depot takes such a write only from its author.* An older tablet's late edit that a latecomer carries would be lost with that tablet, and until then the rest of its transaction would show without it.
- *Depots close the global scope to these rows once every older node has answered a GC epoch.* A restored folder can still bring an honest edit after that, and it would be lost.

The way round in docs/security.md, which gives the rows new ids, closes both.

**How it ended.** Rows now [get new ids](../closing.md) when they leave the global scope, so a latecomer has only dead ones, and the test passes. For rows that an earlier release has moved it stays open, with the guards above, until they are inserted anew.
