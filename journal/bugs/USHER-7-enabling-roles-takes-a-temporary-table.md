# USHER-7: an open session loses its temporary tables when roles are enabled

**Found by** an independent model-run test of the changes of rights.

**How it showed.** A writer's session had a temporary table when the feature was enabled. `TRUNCATE` and `DROP TABLE` on it then failed with `42501`, until the client connected again. 0.7.0 allows both.

**Cause.** No owner is recorded before the feature, so the table is the first login's, and the writer no longer owns everything. A cascade's trigger on such a table also runs as the superuser (USHER-2).

**Fix.** A temporary object's owner is recorded even before the feature.

**Tests.** `--case USHER-7`, and its control in `cases_roles_earlier_objects.py`.
