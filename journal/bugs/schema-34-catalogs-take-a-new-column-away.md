# SCHEMA-34: a snapshot that reads the catalogs after a rewrite loses its node's newer DDL

**How it shows.** A REPEATABLE READ transaction has written nothing. Another session rewrites one table, and adds a column to a second or creates a third. Once the
transaction has read the catalogs or the rewritten table, that column gives 42703 and the new table 42P01, even if it has just read them. PostgreSQL answers, and so does 737ac3f.
No wrong row is given.

**Cause.** Such a reader goes back to its snapshot's whole schema (SCHEMA-26), and not only to that of the rewritten table.

**Fix.** Once it has gone back, each statement chooses anew (`Prepared::under_fitting_schema`). One that needs something newer (SCHEMA-64), and reads only tables which the newest schema can read, gets that. The catalogs, a rewritten
or replaced table, and a statement with no table get the snapshot's, so the name of a rebuilt table means the old one throughout a `pg_dump`.

**Tests.** `reading_the_catalogs_takes_a_snapshots_new_column_away` and `snapshot_reads_rewritten_and_new_tables_in_turn`.

**Cost.** Such a reader keeps no plans, and may bind a statement twice.

**What is left.** One statement cannot use both a rewritten table and a column or table that is newer than the snapshot: it gets 42703 or 42P01, where PostgreSQL shows the
rewritten table as empty. No fix has been tried. The open case is `one_statement_cannot_use_a_rewritten_table_and_a_new_column`.
