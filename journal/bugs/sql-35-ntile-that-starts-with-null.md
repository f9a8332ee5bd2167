# SQL-35: `ntile` that starts with NULL

**How it showed.** If the argument of `ntile` is NULL in a partition's first row, every row gets NULL. PostgreSQL starts at the first row that has a value.

**Cause.** The number of buckets was read from the first row only.

**Fix.** It is read from the first row that has one.

**Tests.** The case `ntile_that_starts_with_null`.

**Cost.** None.
