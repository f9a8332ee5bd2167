# WARDEN-12: a restored definer became a superuser's

Found by an independent model-run check of [roles](../roles.md), before their release.

**How it showed.** A dump of 0.6.0 was restored into a new fleet, and `psql` succeeded. A writer's `SECURITY DEFINER` function, which had run with its caller's rights, now ran as a superuser for every login.

**Cause.** An owner that does not exist only gives a warning during a restore, so the function stayed with whoever restored it.

**Fix.** Such a function is left with no owner, and so has its caller's rights.

A view at first stayed with whoever restored it, as in PostgreSQL, and so showed every reader what that login could read. It is now given `security_invoker`, which a later dump keeps.
A dump makes a view that groups by a key twice, and the second time would have reset the option. So while a dump is restored, replacing a view keeps it.

**Tests.** `restored_definer_whose_owner_is_missing_is_no_superusers` and `restored_view_whose_owner_is_missing_lends_no_rights`.
