# SQL-91: `to_number` with V had another scale

**How it showed.** `to_number('12345', '999V99')` gave `123.45`, and PostgreSQL 15 `123.4500000000000000`.

**Cause.** PostgreSQL's power of ten has sixteen decimals.

**Fix.** The result is padded to those.

**Test.** The script `types/to_number_with_a_shift`.

**Cost.** None.
