# WARD-6: CREATEROLE altered a replication role

**Found by** an independent model-run test of roles, as a lead.

**How it showed.** A role with `CREATEROLE` could set the password of a role with `REPLICATION`. PostgreSQL 15 asks for a superuser.

**Cause and fix.** The check was missing.

**Test.** `--case WARD-6`.
