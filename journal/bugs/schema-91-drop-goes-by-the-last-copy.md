# SCHEMA-91: a DROP goes by the last copy, which may not be the migration's (open)

**How it shows.** A depot copies a table, receives an update, and drops the table. The update is listed, unless the table was copied again after it arrived: wholly, as to a backup,
or by a report if the migration had left some rows out. It is then missing from the new table, and nothing is listed.

**Cause.** A node keeps one record for each table and column (`store_copies` in `tables/src/transaction/copies.rs`), and does not know where a copy went. A whole copy replaces
any record, and any copy replaces that of a partial one. [SCHEMA-79](schema-79-report-replaces-a-copy-after-a-restart.md) guards only a whole copy against a partial one.

**Fix.** None has been tried.

**Tests.** `backup_table_replaces_a_migrations_copy` and `report_replaces_a_copy_of_some_rows` are expected to fail.
