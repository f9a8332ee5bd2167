# PROM-9: an update was listed although the delete had seen it

**How it showed.** A peer's update arrived after `SELECT ... FOR UPDATE`. The transaction read the row again and deleted it, and the update was listed.

**Cause.** The fix of SCHEMA-1 counted as seen only the version that was locked first.

**Fix.** A later FOR UPDATE, or the DELETE's RETURNING, counts too if it reads every column that has changed. Locking the key alone does not.

So does a plain query that returns the row. Once a merge has landed in a table whose rows the transaction has locked, its queries on that table get one more step,
which locks nothing and reports the rows that come out (`watching` in `query/src/bind/lock.rs`).

**Tests.** The four cases of PROM-9.

**Cost.** Such a query is planned anew each time, and runs on one thread. Others pay nothing.

**What is left.** A row that only goes into an aggregate, a DISTINCT, a set operation or a subquery's value is not returned, and does not count as read. Its update is listed, which is the safe side.

**Since then** nothing excuses a late write. It is listed whatever is read or copied afterwards ([history.md](../history.md)).
