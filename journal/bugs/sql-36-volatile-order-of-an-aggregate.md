# SQL-36: the volatile order of an aggregate

**How it showed.** `array_agg(random() ORDER BY random())` is not sorted. In PostgreSQL it is.

**Cause.** The argument and the key were evaluated separately, though they are the same expression.

**Fix.** The argument takes the key's value.

**Tests.** The case `volatile_argument_and_order_of_an_aggregate_differ`.

**Cost.** None.
