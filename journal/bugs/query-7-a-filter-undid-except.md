# QUERY-7: a filter brought back rows that EXCEPT had removed

**Found by** an independent model-run test of queries.

**How it showed.** With `citext`, a filter on a view showed a row that the view did not have.

**Cause.** The filter was pushed into both sides, and told equal values apart.

**Fix.** Nothing is pushed into EXCEPT or INTERSECT.

**Tests.** `--case QUERY-7`.

**Cost.** Such a filter no longer uses an index of either side. A second test measured 171 ms for one key among 500,000 rows, against 1 ms (DRIVER-21). PostgreSQL does push into INTERSECT.
