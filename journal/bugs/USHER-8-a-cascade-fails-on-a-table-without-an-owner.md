# USHER-8: a cascade fails on a table that is left without an owner

**Found by** an independent model-run test of the changes of rights.

**How it showed.** Two depots that were apart gave a child table different owners. Its `BEFORE DELETE` trigger writes to a log that everybody may use. A delete of a parent then failed with `42P01`,
"relation does not exist", even for a superuser. 0.7.0 deletes it. With no trigger's query, a `CHECK` that calls a function fails an `ON DELETE SET NULL` with `42501`.

**Cause.** `within_action` ran as the table's owner, which is then nobody. The trigger does not even find the tables of `public`.

**Fix.** If the owner does not exist, the triggers run as the caller.

**Tests.** `--case USHER-8`, and its control in `cases_roles_cascade_triggers.py`.
