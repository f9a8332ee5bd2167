# USHER-3: DROP OWNED loses to a concurrent first default privilege

**Found by** an independent model-run test of the changes of rights.

**How it showed.** One depot ran `DROP OWNED BY ann`, and the other `ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO ann`. She could read every table that was made afterwards.
The manual says "It is revoked", and so it is if she had another default privilege before. 0.7.0 has it too.

**Cause.** The fix of WARD-1 records a revocation on each object, but `forget_default_privileges` goes only through the items that its depot has.

**Open.**

**Tests.** `--case USHER-3`, and its control in `cases_roles_concurrent_options.py`.
