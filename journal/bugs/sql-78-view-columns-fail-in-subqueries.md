# SQL-78: a view's columns still failed on other rows, in five shapes

**How it showed.** ENGINE-6 again. `value::int` failed on a row for which nothing read it: if a correlated subquery named the column, in a query that is
NOT MATERIALIZED and read twice, in `LATERAL (VALUES ...)` or `LEFT JOIN LATERAL (SELECT ...) ON true`, under a window function that nothing reads, and
in a whole row of which only another field is read.

**Cause.** A subquery's arguments are evaluated before it starts. The other shapes kept their columns from the pass that defers them.

**Fix.** The planner copies such a subquery with the expression inside, and the copy is run for a row where an attempt of the argument fails. NOT MATERIALIZED is
heeded. The lateral lists are planned as plain select lists, and the unread window function and fields are dropped.

**Test.** The script `queries/view_columns_in_subqueries`.

**Cost.** Such an argument is evaluated twice, and EXPLAIN shows both subqueries. As in PostgreSQL, a query that is NOT MATERIALIZED runs for each reference.
The copies count against ENGINE-6's bound. A statement that has used a tenth of SQL-14's allowance shares the rows of such a query, as before.

**Later.** A correlated query of WITH that is materialized is given its outer values already computed. Their errors are now [postponed](engine-6-view-columns-fail-on-other-rows.md).
