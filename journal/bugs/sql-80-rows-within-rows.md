# SQL-80: rows within rows were compared field by field

**How it showed.** `(a, 1) = (b, 1)` was NULL if the whole rows `a` and `b` had a NULL field, where PostgreSQL gives true. A volatile subquery in
`(x, y) < (c, d)` still ran twice.

**Cause.** The fix of PHOTO-28 marked only an operator's own operands as single values. That of SQL-75 could not see into subqueries.

**Fix.** Two rows that are fields of compared rows are compared as values. The binder says what is volatile.

**Test.** The script `queries/rows_within_rows`.

**Cost.** No index serves the fields of the inner rows.
