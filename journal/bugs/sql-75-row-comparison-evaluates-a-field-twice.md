# SQL-75: a comparison of rows evaluated a volatile field twice

**How it showed.** `(nextval('s'), 5) < (2, 0)` was false when `nextval` first gave 1, and used up two values.

**Cause.** `(a, b) < (c, d)` is spelled out as `a <= c AND (a < c OR b < d)`, for the sake of indexes.

**Fix.** If a field that would be copied is volatile, the rows are compared field by field instead.

**Test.** The script `queries/volatile_fields_in_row_comparisons`.

**Cost.** Stored expressions gain a kind, `RowOrder`, which is appended to the others.
