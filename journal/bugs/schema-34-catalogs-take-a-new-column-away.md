# SCHEMA-34: a snapshot that reads the catalogs after a rewrite loses its node's newer DDL (open)

**How it shows.** A REPEATABLE READ transaction has written nothing. Another session rewrites one table, and adds a column to a second or creates a third. Once the
transaction has read the catalogs or the rewritten table, that column gives 42703 and the new table 42P01, even if it has just read them. PostgreSQL answers, and so does 737ac3f.
No wrong row is given.

**Cause.** Such a reader goes back to its snapshot's whole schema (SCHEMA-26), and not only to that of the rewritten table.

**To try.** Choose the schema anew for each statement. That was not tried: a name must then not mean two tables within one `pg_dump`.

**Test.** The case `reading_the_catalogs_takes_a_snapshots_new_column_away` is expected to fail.
