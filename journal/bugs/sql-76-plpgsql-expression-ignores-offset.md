# SQL-76: an expression in PL/pgSQL ignored its OFFSET and GROUP BY

**How it showed.** `RETURN 1 OFFSET 1` gave 1. In PostgreSQL it gives NULL.

**Cause.** The short way for plain expressions did not look at those two clauses.

**Fix.** With either, the expression runs as a query.

**Test.** The script `procedural/expression_with_clauses`.

**Cost.** None.
