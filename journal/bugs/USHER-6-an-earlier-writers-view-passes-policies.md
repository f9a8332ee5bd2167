# USHER-6: an earlier writer passes policies through a view that it had made

**Found by** an independent model-run test of the changes of rights.

**How it showed.** On 0.6.0 an ordinary writer made a view of a table. After roles were enabled and the table got row-level security, the writer read and updated every row through the view.
The manual says that policies bind it, and its steps do not mention views. On 0.7.0 it passed every policy anyway (REST-4).

**Cause.** An earlier view counts as the first login's, and so lends a superuser's rights. An earlier writer's `SECURITY DEFINER` function lends none.

**Open.** No earlier release recorded who made a view, so a writer's cannot be told from a superuser's. The manual's steps now name views.

**Tests.** `--case USHER-6`, and its control in `cases_roles_earlier_objects.py`.
