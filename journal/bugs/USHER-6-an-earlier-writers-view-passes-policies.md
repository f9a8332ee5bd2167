# USHER-6: an earlier writer passes policies through a view that it had made

**Found by** an independent model-run test of the changes of rights.

**How it showed.** On 0.6.0 an ordinary writer made a view of a table. After roles were enabled and the table got row-level security, the writer read and updated every row through the view.
The manual says that policies bind it, and its steps do not mention views. On 0.7.0 it passed every policy anyway (REST-4).

**Cause.** An earlier view counts as the first login's, and so lends a superuser's rights. An earlier writer's `SECURITY DEFINER` function lends none.

**Fix.** No earlier release recorded who made a view, so all are taken for a writer's. As the feature is enabled, each is recorded as having no known owner. It still lends privileges, but policies go by whoever uses it, until it is given an owner.
No policy can exist before that call, so no answer changes by it. A dump gives such a view `security_invoker` if it reads a table with row-level security.

**Not chosen.** To compare a view's time with the feature's would cover fleets that have enabled it already. But there an upgrade would silently hide rows from a superuser's own views.

**What is left.** The views of a fleet in which 0.7.0 has enabled roles still pass policies.

**Tests.** `--case USHER-6`, of which one is expected to fail.
