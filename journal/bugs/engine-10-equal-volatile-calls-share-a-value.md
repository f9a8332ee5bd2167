# ENGINE-10: equal volatile calls share a value

**How it showed.** `SELECT DISTINCT gen_random_uuid(), gen_random_uuid()` gave the same value twice, and so did two equal aggregates.

**Cause.** Equal expressions were merged without asking whether they are volatile.

**Fix.** A repeated volatile column is made distinct. Volatile aggregates, window functions and subqueries are shared only where ORDER BY, GROUP BY or
DISTINCT ON repeats an entry of the select list.

**Tests.** The case of ENGINE-10, and the script `queries/volatile_repeats`.

**Cost.** None.
