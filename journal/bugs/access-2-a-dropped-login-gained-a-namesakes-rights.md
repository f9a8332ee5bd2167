# ACCESS-2: a dropped login gained a namesake's rights

**Found by** an independent model-run test of access.

**How it showed.** After `DROP USER sam; CREATE USER sam SUPERUSER`, the old session was a superuser's.

**Cause.** Sessions know their login by name.

**Fix.** No session outlives its login. They are ended before the new roles can be read, and a client that was logging in meanwhile is refused. Comparing OIDs would not have done, since a dropped role's is given out again.

**Tests.** `--case ACCESS-2`. The race with a client that is logging in has no test.

**Cost.** Unlike in PostgreSQL, `DROP ROLE` ends sessions. There they lose their rights to tables, which Siding does not keep.
