# ENGINE-6: view columns fail on other rows

**How it showed.** A view's `value::int` or `a / b` failed on rows that a join, an IN, a CASE or a FILTER left out.

**Cause.** Every computed column of a view, a subquery or a WITH query was computed as soon as its row was read.

**Fix.** After planning, such expressions are put in the place of their uses, so join orders and access paths are as before. Some are computed
early still, as in PostgreSQL: volatile expressions, the columns of a UNION, and those on an outer join's nullable side that are not NULL for a made-up row.
The fix caused SQL-28, SQL-29 and SQL-34.

**Later.** A column of over 200 parts was computed early too, so that stacked views could not double a plan at each level. Now only its copies count: one
that is used once may have any size, and a plan may gain 20,000 parts by the others. Past that, or past a depth of 1,000, a column is computed early.
PostgreSQL has no such bound, and takes the memory.

**Tests.** The cases of ENGINE-6, and the scripts `queries/guarded_view_columns` and `queries/large_view_columns`.

**Cost.** A column that is used several times is computed each time, and a sort or a hash table keeps its inputs in place of its value. Both are so in
PostgreSQL. Sixty views that each use the column of the last twice took 2 ms a row with a bound of 50,000 parts, against 0.1 ms before.

**Last.** A column that is past the bound, or that a correlated, materialized query of WITH reads, is still computed early, but only its error is postponed. If it fails, its value is a lazy one,
like a large value's, and raises the error where it is first needed (`postpone_error` in `query/src/planner/defer.rs`). The script `queries/postponed_errors_of_view_columns` shows that. See also SQL-78 and SQL-79.
