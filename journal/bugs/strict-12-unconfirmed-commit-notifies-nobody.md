# STRICT-12: a commit that got `08007` notified nobody

**How it showed.** The rows were visible, but the transaction's NOTIFY was dropped, and its SETs undone.

**Cause.** The error returned before the transaction's effects were applied.

**Fix.** They are applied whenever the transaction is committed.

**Tests.** The case `unconfirmed_commit_notifies_nobody`.

**Cost.** None.
