# PHOTO-28: whole rows compare as null

**How it showed.** `a = b` of two subqueries' rows gave NULL if a field was NULL.

**Cause.** A whole row is bound to the same expression as `ROW(...)`, which compares field by field.

**Fix.** Operators, IN and BETWEEN mark a whole row as one value.

**Tests.** The case of PHOTO-28, and the script `queries/whole_rows_of_subqueries`.

**Cost.** None.
