# SEC-16: a batch that was held back was applied after its sender was distrusted

**How it showed.** A thief's batch waited for a later write of the depot's, and overwrote a row after `revoke` and `distrust`.

**Cause.** A sender's rights were looked at only when its batch arrived.

**Fix.** Waiting batches are discarded when their sender's rights lapse, and that is checked once more just before a merge. A sender that is only
revoked keeps its 30 days.

**Tests.** `a_batch_that_was_held_back_is_not_applied_once_its_sender_is_distrusted`.

**Cost, and what is left.** A held batch of a node that is revoked and gone must be released within those 30 days, and before `distrust`.
