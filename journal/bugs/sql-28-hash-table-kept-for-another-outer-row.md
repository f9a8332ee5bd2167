# SQL-28: a hash table was kept for another outer row

**How it showed.** A correlated or lateral subquery joined a table to `(SELECT k.day + outer.n AS later ...)`. Every outer row got the first one's
answer, with no error. Random nested queries found it against PostgreSQL.

**Cause.** The fix of ENGINE-6 moved such a column from the join's input into its hash key. The table was built again only when an outer value that the
input reads had changed, and the input no longer read any.

**Fix.** The outer values that the keys read count too.

**Tests.** The script `queries/hashed_view_columns`.

**Cost.** None.
