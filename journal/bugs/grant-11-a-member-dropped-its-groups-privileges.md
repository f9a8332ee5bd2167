# GRANT-11: a member could take its group's privileges away

**Found by** an independent model-run test of roles.

**How it showed.** An ordinary member ran `DROP OWNED BY crew`, and every other member lost the group's privileges.

**Cause.** The statement rewrote every list, whoever had granted.

**Fix.** It is a `REVOKE ALL .. CASCADE` by the current role on each object, as in PostgreSQL.

**Test.** `--case GRANT-11`.

**Cost, and what is left.** As in PostgreSQL, even a superuser's `DROP OWNED` now leaves what a role other than the owner has granted.
