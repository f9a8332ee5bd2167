# SQL-5, SQL-12: window arguments are evaluated eagerly

**How it showed.** `lag(image) OVER (...)` loaded every photograph of the partition at once, and computed values were never counted. `sum(8 / n)
FILTER (WHERE n <> 0) OVER ()`, an unused default of `lag` and the sort key of an EXISTS failed on rows that they should not have seen.

**Cause.** All arguments were computed for the whole partition first, into a vector that nothing counted. EXISTS kept its sort.

**Fix.** Arguments are evaluated on demand and not kept, and large values stay unloaded. The keys of a RANGE frame are counted. EXISTS drops its ORDER
BY and DISTINCT.

An EXISTS also drops a GROUP BY with no aggregates, and a HAVING with neither keys nor aggregates reads no rows (`queries/unneeded_groups`).

**Tests.** The cases of both numbers.

**Cost.** An aggregate over a moving frame evaluates its argument each time that a row is added again. Not measured.

**Later.** The input of a query with HAVING and no aggregate was dropped while binding, which let FOR UPDATE through. The planner drops it now: see the
script `queries/locking_one_group`.
