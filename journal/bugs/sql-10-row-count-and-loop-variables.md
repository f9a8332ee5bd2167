# SQL-10: row count and loop variables

**How it showed.** ROW_COUNT was 0 after CREATE TABLE AS. `EXECUTE ... INTO` stopped after one row, so the other rows' effects and locks never
happened. A FOR over no rows left its variable's old value.

**Cause.** Three places where the interpreter did less than PostgreSQL's.

**Fix.** Each now does what PostgreSQL does, also in a loop over a cursor.

**Tests.** The case of SQL-10.

**Cost.** None.
