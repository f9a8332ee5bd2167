# SCHEMA-26: after any rewrite of a table, a snapshot ignored its own node's DDL

**How it showed.** On a lone node, one table was rewritten. An open REPEATABLE READ transaction then wrote past another table's new trigger function,
refused a new enum label, found no new table, and got 40001 for any DDL. Its DDL also got 40001 after a peer had changed anything at all.

**Cause.** The fix of SCHEMA-4 froze the transaction's whole schema at the first change that its snapshot did not fit, whether or not it used that table.

**Fix.** Only a transaction that has written nothing, and that reads the rewritten table or the catalogs, goes back to its snapshot's schema. A writer has its node's newest.
DDL moves a transaction on to the newest schema, peers' changes included.

**Tests.** The three cases of SCHEMA-26.

**Cost.** Such a writer gets 40001 if it reads a table that was rewritten since its snapshot, where PostgreSQL shows that table as empty.
A plain INSERT got that too, until PROM-51 was fixed: see `snapshot_cannot_insert_into_a_table_that_was_rewritten`.
