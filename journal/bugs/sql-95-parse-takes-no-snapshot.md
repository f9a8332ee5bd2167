# SQL-95: Parse takes no snapshot

**How it showed, before the fix.** A REPEATABLE READ transaction begins with the Parse of a query. Another session commits a row, and the transaction sees it. In PostgreSQL it does not.
The snapshot is only later than PostgreSQL's.

**Cause.** The snapshot is taken when the first statement runs. PostgreSQL takes it to analyse that statement.

**Fix.** Above READ COMMITTED, the Parse or the Bind of a query or a write takes the snapshot, once it has its locks. So does any other statement in a block, such as PREPARE or DDL, when it has run.
The exceptions are PostgreSQL's: SET, SHOW, LOCK, LISTEN and their kin (`counts_as_query` in `sql/src/commands.rs`).

**Tests.** `parse_takes_no_snapshot`, `bind_takes_no_snapshot`, and the script `transactions/first_statement_takes_the_snapshot`.

**Cost.** Such a transaction's snapshot is older, so it can get a 40001 where PostgreSQL gives one too.
