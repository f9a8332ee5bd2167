# SQL-141: a postponed error could become a value

**How it showed.** A view's column failed for a row, and [its error was postponed](engine-6-view-columns-fail-on-other-rows.md). `number IS DISTINCT FROM number` was then false, and
`lag(x, number)`, `nth_value(x, number)` and `ntile(number)` were NULL. PostgreSQL raises the error, and so did Siding before.

**Cause.** A large value is equal to itself without being loaded. And no integer could be lazy before, so a window function did not load those.

**Fix.** Both raise the error.

**Test.** The script `queries/postponed_errors_in_windows`. It cost nothing.
