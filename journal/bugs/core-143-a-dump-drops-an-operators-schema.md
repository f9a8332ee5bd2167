# CORE-143: a dump drops an operator's schema

**Found by** an independent model-run test of the fixes of SQL.

**How it shows.** A view with `name OPERATOR(pg_catalog.=) 'A'` on `citext` ignores case after a dump and a restore into Siding.

**Cause.** The written schema chooses the operator, but the view's text dropped it. With `ANY`, a subquery or a row, even the query ignored it.

**Fix.** The text keeps `pg_catalog`, which cannot be renamed, and every form of comparison heeds it.

**Tests.** `--case CORE-143`.

**Cost.** None.
