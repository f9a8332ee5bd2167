# WARDEN-6: an earlier writer became a superuser

Found by an independent model-run check of [roles](../roles.md), before their release.

**How it showed.** After `enable_feature('roles')`, a writer from 0.6.0 replaced a function that a superuser's `SECURITY DEFINER` function calls. Through that it made an invite, and ran `ALTER ROLE app SUPERUSER`.

**Cause.** A function counted as trusted if the session's login had written it. That was sound while the rights were the login's too.

**Fix.** With an owner's rights, only that owner's code and superusers' is trusted.

**Tests.** `enabling_roles_does_not_let_an_earlier_writer_become_a_superuser`.
