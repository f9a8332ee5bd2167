# SQL-95: Parse takes no snapshot (open)

**How it shows.** A REPEATABLE READ transaction begins with the Parse of a query. Another session commits a row, and the transaction sees it. In PostgreSQL it does not.
The snapshot is only later than PostgreSQL's.

**Cause.** The snapshot is taken when the first statement runs. PostgreSQL takes it to analyse that statement.

**Fix.** None has been tried.

**Test.** `parse_takes_no_snapshot` is expected to fail.
