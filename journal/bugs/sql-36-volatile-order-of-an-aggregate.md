# SQL-36: the volatile order of an aggregate (open)

**How it shows.** `array_agg(random() ORDER BY random())` is not sorted. In PostgreSQL it is.

**Cause.** The argument and the key are evaluated separately, though they are the same expression.

**Tests.** The case `volatile_argument_and_order_of_an_aggregate_differ` is expected to fail.
