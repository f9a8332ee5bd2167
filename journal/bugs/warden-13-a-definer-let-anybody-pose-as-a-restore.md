# WARDEN-13: a definer let anybody pose as a restore

Found by an independent model-run check of the fix of [WARDEN-10](warden-10-anybody-could-pose-as-a-restore.md).

**How it showed.** The same steps still got a row past a check, if the transaction first called a superuser's `SECURITY DEFINER` function that has a `SET` clause.

**Cause.** The tables that a role may restore were worked out at each change of a setting, for whoever's rights were in force. The function's settings are put back under its owner's.

**Fix.** The bar goes by the session's role.

**Tests.** `call_of_a_definer_does_not_free_an_ordinary_login_from_checks`.
