# REST-4: a login from before roles passed every policy

**Found by** a model-run test of the manual.

**How it showed.** After roles were enabled, an old login read every row, owned everything if it wrote, and hid the fleet's role of its name.

**Cause.** That was [by design](../roles.md), so that no tablet's application would stop.

**Fix.** Enabling roles leaves it only its memberships of `pg_read_all_data` and `pg_write_all_data`. A role of the fleet with its name makes it count as dropped. Binding it by policies alone was no fix: as every object's owner it could make a view that lends a superuser's rights.

**Test.** `--case REST-4`.

**Cost, and what is left.** An old login can no longer migrate or `TRUNCATE`, and a `CREATE USER` at the office can lock a tablet's application out. An old superuser still hides the fleet's role. Nodes of 0.7.0 go on as before.
