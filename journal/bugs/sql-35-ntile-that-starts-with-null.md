# SQL-35: `ntile` that starts with NULL (open)

**How it shows.** If the argument of `ntile` is NULL in a partition's first row, every row gets NULL. PostgreSQL starts at the first row that has a value.

**Cause.** The number of buckets is read from the first row only.

**Tests.** The case `ntile_that_starts_with_null` is expected to fail.
