# SQL-71: a large row in a long list was compared in the wrong type

**How it showed.** A `real` 0.1 was found in a list with `0.1`, and a `bigint` matched its neighbour if another row of the list had a `float8`. In a short list, and
in PostgreSQL, neither does.

**Cause.** The last fix of SQL-14 cast each field to a type that is common to the list. PostgreSQL picks an operator for each row.

**Fix.** So does Siding. The rows are grouped by the types that they are compared in, and the large row is copied once for each group.

**Test.** The script `queries/large_row_meets_mixed_types`.

**Cost.** None.
