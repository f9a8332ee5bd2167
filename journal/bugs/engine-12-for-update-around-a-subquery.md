# ENGINE-12: for update around a subquery

**How it showed.** `FOR UPDATE SKIP LOCKED` on a view with `LIMIT 1` found nothing while the first row was taken. `ORDER BY` around a subquery with
FOR UPDATE gave unsorted rows after a wait.

**Cause.** The lock was always above all of FROM. The planner took an index's order to survive a lock, which may change the rows.

**Fix.** Tables under a LIMIT are locked there. No order is asked for or reported through a lock, which also keeps merge joins and sorted grouping
from relying on one.

**Tests.** The two cases of ENGINE-12.

**Cost.** An ORDER BY outside a locking subquery always sorts.
