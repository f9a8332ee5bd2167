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

## Why no check of batches can close it

This is by argument, and was not run. Let R be a row that 0.3.0 took from the global scope to scope 4. Let O be a tablet that had R before that, T a latecomer, and N any node that T syncs with.

- In one history, O deletes R offline, in a transaction at position 9 of its lane, and gives that to T. T is honest, and passes it on.
- In the other, O's transaction at position 9 does not touch R. T adds the delete to it, with O's version.

A head signs its position, time and dependencies, and no rows. R's insert and O's transaction are both in the global scope, so O's head can be the same in both. N gets the same bytes in the same state.
If O is then lost, nobody ever learns more. So any rule either drops a confirmed delete, and tears its transaction, or takes the thief's. Signing rows now does not help, since O still runs 0.3.0.
The same two histories, with an edit of a late child's parent key, hold for [SEC-41](sec-41-a-late-row-is-open-to-latecomers.md).

A fourth fix was considered, now that a late change holds a batch back and lets its sender's own work pass: treat a write in a latecomer's lane like that. It would turn the expected failure green, and protect nothing. T would put the delete
in O's lane, or in a depot's lane of the first copy. It was not built.

## What can close it

The argument ends once every node that had R has said that it writes R in the global scope no more. So this is no limit, and it stays open. Two designs go on from there, and neither is built:

- **New ids after a roll call,** when an operator asks. A row would count as [closed](../closing.md) if it has a global fragment and its table has been marked. Beyond today's roll call, nodes with no such row must answer too, and an answer must be
  written in each of its node's scopes, or it could come by a mate before that node's edits. Children with ids of their own must be given their parents' new ones, and unsent attachments must be kept through a delete that is not in the global scope.
- **A seal in the row's own scope,** after which its global fragment counts as unproven. That freezes nothing, and so could run unasked. But a link may start in the global scope, so the seal must become the anchor of links, and the stub must still be collected.

Until then the steps in docs/security.md give the rows new ids. `a_latecomer_cannot_delete_rows_that_0_3_0_scoped_once_they_are_inserted_anew` shows that they end the attack.
