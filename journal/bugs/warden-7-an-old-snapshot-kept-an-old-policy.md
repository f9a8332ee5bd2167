# WARDEN-7: an old snapshot kept an old policy

Found by an independent model-run check of [roles](../roles.md), before their release.

**How it showed.** A `REPEATABLE READ` transaction was open on a tablet when a stricter policy arrived. It went on to read and to update a row that the policy hides, and committed. The manual says that the next statement is bound.

**Cause.** Rights are always the newest, but policies came from the transaction's own catalog.

**Fix.** A statement under a policy fails with `40001` if the policies have changed after the schema that it sees.

**Tests.** `changed_policy_binds_a_transaction_with_an_older_snapshot`.
