# DRIVER-2: a dump made comparisons of `citext` case-sensitive

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** Restored into PostgreSQL, a view lost rows with no error. Definitions with the operators of `hstore` or `pg_trgm` did not restore.

**Cause.** Operators were written with no schema, and a dump empties the search path.

**Fix.** An extension's operator gets its schema if that is not on the path. A view is bound to find them, and its IN becomes `= ANY`.

**Tests.** `--case DRIVER-2`.

**Cost.** A dump binds each view.

**Second fix.** A view's BETWEEN, and its comparisons of rows and with subqueries, are now written with operators that have schemas.

**What is left.** `CASE x WHEN`, `IS DISTINCT FROM`, `NULLIF` and `USING` have no place for a schema. PostgreSQL's own dumps lose the operator there too, as `postgresql_loses_the_same_operators_in_its_own_dump` shows. A restore into Siding keeps their meaning.
