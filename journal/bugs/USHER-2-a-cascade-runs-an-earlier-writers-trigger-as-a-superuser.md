# USHER-2: a cascade runs an earlier writer's trigger as a superuser

**Found by** an independent model-run test of the changes of rights.

**How it showed.** On 0.6.0 an ordinary writer made a table with `ON DELETE CASCADE` and a plain `BEFORE DELETE` trigger. After the upgrade and `siding.enable_feature('roles')`, that writer deleted a parent.
The trigger ran as the superuser, and read a row that a policy hid from the writer. So does the trigger of a table that was restored without its owner, although the manual says that it lends no rights.
0.7.0 runs both as the caller.

**Cause.** `within_action` now takes the rights of the table's owner once roles are enabled. But enabling them leaves the earlier tables the first login's, with the triggers that any writer has put there.
The manual's steps have the operator look only through the `SECURITY DEFINER` functions that a superuser wrote.

**Open.**

**Tests.** `--case USHER-2`, and the controls in `cases_roles_cascade_triggers.py`.
