# ENGINE-8: volatile with query is reused

**How it showed.** `LATERAL (WITH n AS (SELECT next_number(o.branch)) ...)` gave three orders of one branch the same number.

**Cause.** A WITH query's rows and a join's hash table were kept while their outer values were equal, volatile or not, and nothing that asks about
volatility looked into WITH.

**Fix.** The query that has such a WITH clause gets a step that writes a new generation number at each start, and the WITH query counts that among its
outer values. So every cache above it sees a change. A hash table over a correlated volatile input is built at each start.

**Tests.** The case of ENGINE-8, and the script `queries/volatile_with_queries`.

**Cost.** None.
