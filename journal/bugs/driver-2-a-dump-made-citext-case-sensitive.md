# DRIVER-2: a dump made comparisons of `citext` case-sensitive

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** Restored into PostgreSQL, a view lost rows with no error. Definitions with the operators of `hstore` or `pg_trgm` did not restore.

**Cause.** Operators were written with no schema, and a dump empties the search path.

**Fix.** An extension's operator gets its schema if that is not on the path. A view is bound to find them, and its IN becomes `= ANY`.

**Tests.** `--case DRIVER-2`.

**Cost.** A dump binds each view.

**What is left.** Forms that name no operator, such as a view's BETWEEN, `CASE x WHEN` and `USING`, and comparisons of rows or with subqueries. One case is expected to fail.
