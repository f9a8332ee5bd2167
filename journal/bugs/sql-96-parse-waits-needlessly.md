# SQL-96: Parse waits where PostgreSQL does not (open)

**How it shows.** The Parse of a query waits for an open transaction that has run `ALTER TABLE ... SET STATISTICS`. That of an EXPLAIN or a DECLARE over a view waits for a lock on the view's table.
With a `lock_timeout` both fail with 55P03. PostgreSQL waits in neither.

**Cause.** Parse locks a statement's tables. It seems that SET STATISTICS takes a lock that keeps readers out, where PostgreSQL's does not. And PostgreSQL expands a view
under EXPLAIN or DECLARE only when that runs.

**Fix.** None has been tried.

**Tests.** `parse_waits_for_set_statistics` and `parse_of_explain_waits_for_a_views_table` are expected to fail.
