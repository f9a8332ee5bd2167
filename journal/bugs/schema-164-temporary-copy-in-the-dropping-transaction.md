# SCHEMA-164: a temporary copy in the dropping transaction supersedes a migration's copy (open)

**How it shows.** A session copies a table with `CREATE TABLE ... AS`, and an update arrives. One transaction then copies the table again, to a temporary one, and drops it. The update is not listed, and goes with the session.

**Cause.** What is left of [SCHEMA-135](schema-135-temporary-copy-supersedes.md). A temporary copy stands as well as a lasting one with no index, and the dropping transaction's own copy wins a tie
(`supersedes` and `standing` in `tables/src/transaction/copy_records.rs`).

**Not fixed.** No fix was tried, for lack of time. A temporary copy should stand below every lasting one. A rebuild that passes through a temporary table in one transaction must then still list nothing that it has kept.

**Test.** `temporary_copy_in_the_dropping_transaction_hides_what_a_migration_missed`, which is expected to fail.
