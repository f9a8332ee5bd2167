# SCHEMA-202: rows that were thrown away hid what an export had missed

**How it showed.** A transaction exported a table, a tablet's write arrived, and the transaction deleted the rows. The write was erased and not listed after `PERFORM * ... FOR UPDATE`, `MOVE`, or
`EXPLAIN ANALYZE DELETE ... RETURNING *`. So it was after a query that failed, or whose copies a `ROLLBACK TO` or an `EXCEPTION` block had undone.

**Cause.** A row counted as seen once a statement had made it. And [SCHEMA-170](schema-170-an-undone-delete-had-seen-an-update.md) undid only what deletes had shown.

**Fix.** A caller that throws rows away says so (`set_discarding` in `query/src/execute.rs`), and a savepoint undoes all that has been shown since.

**Test.** `rows_that_are_thrown_away_hide_what_an_export_missed`.

**Cost.** About 50 bytes for each row that a transaction locks. A late write is listed although the client got it, if that query was rolled back. `PERFORM *` is still taken for a query that may have copied,
so a DELETE after it lists what has arrived since the transaction first used the table.
A lock that showed only keys and was rolled back counts for no more than a query of keys, so a DELETE after it lists nothing.

**What cannot be told.** A client or a function that fetches a value has been shown it, whatever it then does.

**Since then** nothing excuses a late write. It is listed whatever is read or copied afterwards ([history.md](../history.md)).
