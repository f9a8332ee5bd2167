# SCHEMA-69: REFRESH CONCURRENTLY locked readers out

**How it showed.** It waited for every transaction that had read the view, or had only prepared a query of it, and new readers waited for its commit. PostgreSQL does neither.

**Cause.** It took the right lock, but then emptied the view as TRUNCATE does, with that statement's lock.

**Fix.** Emptying a materialized view keeps out only writers. A plain REFRESH and a DROP have taken the stronger lock before.

**Test.** `concurrent_refresh_locks_readers_out`. It cost nothing.
