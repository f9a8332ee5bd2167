# SQL-81: an anonymous row was rounded to fit a composite type

**How it showed.** `ROW(1, 'a')::reading UNION ALL SELECT ROW(2.5, 'b')` gave `(3,b)`. So did COALESCE, VALUES, ARRAY and a function's argument. PostgreSQL
refuses them. And `unnest(ARRAY[ROW(1)]) AS u (n int)` was refused, which PostgreSQL answers.

**Cause.** As in SQL-13: an implicit cast of a row assigned its fields. A column definition list was allowed only where the fields were unknown.

**Fix.** An implicit cast needs implicit casts of the fields. A polymorphic function's anonymous rows may have a column definition list, which is checked.

**Test.** The script `queries/anonymous_row_meets_a_composite`.

**Cost.** A call such as `f(ROW(2::bigint))`, for a field of type `integer`, now fails with 42846, as in PostgreSQL.
