# TOOLS-100: a refusal ended a restored node's wait

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A tablet that was revoked, restored and given a new invite answered without its own commits, beside a running depot.

**Cause.** A node that is shut out does not wait, since nobody would supply it. It counted as that between the refusal of its old invite and its call with the new one.

**Fix.** A node that starts with an unused invite goes on waiting.

**Tests.** `restored_tablet_that_joins_again_answers_from_its_backup`.

**Cost.** If that invite is refused too, the operator has to end the wait.
