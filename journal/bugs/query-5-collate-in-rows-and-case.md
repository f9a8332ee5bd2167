# QUERY-5: COLLATE was ignored in rows and in `CASE x WHEN`

**Found by** an independent model-run test of queries.

**How it showed.** A DELETE that asked for `COLLATE "C"` matched without regard to case.

**Cause.** Clauses were looked for only in plain operands.

**Fix.** Rows meet field by field, CASE's operand meets its values, and a clause carries through CASE, GREATEST, LEAST and NULLIF.

**Tests.** `--case QUERY-5`.

**Cost.** A CASE whose ICU operand would need several collations fails with `0A000`.
