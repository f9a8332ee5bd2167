# SCHEMA-34: a snapshot that reads the catalogs after a rewrite loses its node's newer DDL

**How it showed, before the fix.** A REPEATABLE READ transaction has written nothing. Another session rewrites one table, and adds a column to a second or creates a third. Once the
transaction has read the catalogs or the rewritten table, that column gives 42703 and the new table 42P01, even if it has just read them. PostgreSQL answers, and so does 737ac3f.
No wrong row is given.

**Cause.** Such a reader goes back to its snapshot's whole schema (SCHEMA-26), and not only to that of the rewritten table.

**Fix.** Once it has gone back, each statement chooses anew (`Prepared::under_fitting_schema`). One that needs something newer (SCHEMA-64), and reads only tables which the newest schema can read, gets that. The catalogs, a rewritten
or replaced table, and a statement with no table get the snapshot's, so the name of a rebuilt table means the old one throughout a `pg_dump`.

**Tests.** `reading_the_catalogs_takes_a_snapshots_new_column_away` and `snapshot_reads_rewritten_and_new_tables_in_turn`.

**Cost.** Such a reader keeps no plans, and may bind a statement twice.

**Both in one statement.** One that used a rewritten table and a column or table that is newer than the snapshot still got 42703 or 42P01. If neither schema fits a query, it is now bound under a mixture:
the newest schema, with the snapshot's definitions of the tables that were rewritten or replaced (`mix` in `tables/src/database/transaction/merges.rs`). Those show the snapshot's rows, as in any other statement, where PostgreSQL shows them as empty.
The tests are `one_statement_cannot_use_a_rewritten_table_and_a_new_column` and the case after it. Such a statement builds a catalog of its own. A query of the catalogs still sees only the snapshot's schema, and a rewritten table only its old columns.
