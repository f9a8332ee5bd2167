# DRIVER-23: the children of twins reach no tablet after a restore

**Found by** an independent model-run test of the fixes of clients, queries and dumps.

**How it showed.** Two crews had made parents with one key. After a dump and a restore, their children were only on the depot.

**Cause.** A dump does not say which twin a child belongs to.

**Fix.** None yet. Renumber one of the parents before the dump.

**Tests.** `--case DRIVER-23`, which is expected to fail.

**Cost.** None.
