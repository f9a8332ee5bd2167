# GRANT-18: a tablet could not revoke from its own role

**Found by** an independent model-run test of roles.

**How it showed.** One depot granted to a role that the other dropped. A tablet's superuser then got `42501` for any `REVOKE` on that table.

**Cause.** The statement also cleared the dead grant away, which is the fleet's.

**Fix.** A change that makes no difference to the grants that count is stated only by a node that may.

**Test.** `--case GRANT-18`.
