# SQL-96: Parse waits where PostgreSQL does not

**How it showed, before the fix.** The Parse of a query waits for an open transaction that has run `ALTER TABLE ... SET STATISTICS`. That of an EXPLAIN or a DECLARE over a view waits for a lock on the view's table.
With a `lock_timeout` both fail with 55P03. PostgreSQL waits in neither.

**Cause.** Every change of a table's definition took the lock that keeps readers out, whatever ALTER TABLE had taken first. So any query waited, and not only its Parse. And PostgreSQL expands a view
under EXPLAIN or DECLARE only when that runs.

**Fix.** A change of advice or of storage parameters takes SHARE UPDATE EXCLUSIVE. `VALIDATE CONSTRAINT` and `DISABLE TRIGGER` keep only writers out (`lock_that_admits_readers` in `tables/src/database/transaction/define.rs`).
Under EXPLAIN, DECLARE or CREATE TABLE AS, Parse locks only the relations that the statement names.

**Tests.** `parse_waits_for_set_statistics`, `parse_of_explain_waits_for_a_views_table`, and the script `transactions/advice_admits_readers`. It cost nothing.
