# GRANT-15: an urgent row passed the policy that hides it

**Found by** an independent model-run test of roles and policies.

**How it showed.** Behind a backlog, a depot made a policy and then an urgent row. A tablet showed the row to a login that could never see it on the depot.

**Cause.** Policies counted as acting only where a statement runs, and rights were not looked at. But reading is such a statement.

**Fix.** An urgent row waits for its table's policies, for the functions and views that those could use, and for the rights that could show its table's rows (`derive/governing.rs`).

**Tests.** `--case GRANT-15`.

**Cost.** An urgent row from a depot no longer passes a backlog that has a change of roles in it.

**What is left.** It still does not wait for the rows of a table that a policy reads. The manual says that of all rows which are only queried.
