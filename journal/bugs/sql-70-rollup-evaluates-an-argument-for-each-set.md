# SQL-70: a ROLLUP evaluated an aggregate's argument once for each grouping set

**How it showed.** With a volatile argument or FILTER, as in `sum(nextval('s'))` or `count(*) FILTER (WHERE random() < 0.1)`, the total disagreed with its groups.
A function that writes ran several times for each row.

**Cause.** The loop over the sets was outside the loop over the calls.

**Fix.** A call's inputs are evaluated once, and given to each set.

**Test.** The script `queries/volatile_aggregates_in_grouping_sets`.

**Cost.** None.
