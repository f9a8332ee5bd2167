# STRESS-7: a volatile subquery turned a key's look-up into a scan

**How it showed.** `WHERE id = (SELECT my_function())` read the whole table if the function had the default volatility: 32 to 83 ms at 300,000 rows.

**Cause.** The planner moved no condition that had a volatile function anywhere in it, even in a subquery that is run only once.

**Fix.** A subquery that reads nothing from outside does not make its condition vary by row (`varies_by_row`). Under `IN` it becomes a semi join, whose volatile side the planner
already reads only once.

**Tests.** `volatile_subquery_reads_the_whole_table`, and the end of `queries/large_joins.sql`, which counts the calls.
