# SQL-90: a row was rounded to `real` for a comparison

**How it showed.** `r = ROW(16777217)` was true where the field of `r` is the `real` 16777216. PostgreSQL refuses fields of unlike types.

**Cause.** Siding allows an implicit cast there, and that to `real` rounds.

**Fix.** That cast is made only for a `smallint`, or a constant that it leaves unchanged. Otherwise the comparison fails with 42804.

**Test.** The script `queries/row_compared_with_a_real_field`.

**Cost.** An integer or numeric column that is compared with such a field needs a cast, as in PostgreSQL.
