# ENGINE-6: view columns fail on other rows

**How it showed.** A view's `value::int` or `a / b` failed on rows that a join, an IN, a CASE or a FILTER left out.

**Cause.** Every computed column of a view, a subquery or a WITH query was computed as soon as its row was read.

**Fix.** After planning, such expressions are put in the place of their uses, so join orders and access paths are as before. What is left is computed
early still: volatile expressions, those of over 200 parts, the columns of a UNION, and those on an outer join's nullable side that are not NULL for a
made-up row. PostgreSQL computes all of those early too, except the large ones: the case `large_view_column_is_computed_early` is expected to fail.
The fix caused SQL-28, SQL-29 and SQL-34.

**Tests.** The case of ENGINE-6, and the script `queries/guarded_view_columns`.

**Cost.** A column that is used several times is computed each time, and a sort or a hash table keeps its inputs in place of its value. Both are so in
PostgreSQL.
