# PHOTO-10: one damaged ordinary value stopped all of a node's work

**How it showed.** One wrong bit in an undelivered value kept a tablet's whole week from the depot. A damaged old value of a moved row kept every new
tablet of the old scope from joining.

**Cause.** A batch waited for each of its ordinary values, and was refused if the sender lacked one.

**Fix.** A sender whose rows refer to a value that it lacks first tries its other peers, as before. If none has it, it says `Lost`, and the receiver
applies the batch without that value. The receiver is then where the sender is: the value reads as `XX001`, is asked for again, and is listed by a
keeper. No cell is changed, so the bytes are taken if they turn up anywhere. A sender that must prove that it has a value, since the receiver knows it
from another scope, is not excused.

**Tests.** The four `PHOTO-10` cases. `a_tablet_that_does_not_supply_its_value_blocks_only_itself` and
`a_node_that_is_stuck_on_a_damaged_value_says_which_row_and_what_to_do` asserted the refusal, and were replaced.

**Cost, and what is left.** The peers' protocol has a new message. A lying tablet can now put an unreadable ordinary value into a row of its own
scopes, as it could an attachment. If that is an index's key, queries that scan a range of the index fail until the listed row is repaired.
The fix caused PHOTO-29.

**How it ended.** Those queries failed on a depot too, even if they asked only for another scope's rows. A scan that fails for unreadable rows now tests each against its filter, and goes on if all are ruled out
(`pass_unreadable_rows` in `query/src/execute/scan.rs`). The plan stays the same, so all nodes still give one order. `lost_value_in_an_index_fails_a_query_of_another_region` passes, and also demands the error where the row could be in the answer.
A row that only a join, or an earlier column of the same index, would rule out still fails the query.
