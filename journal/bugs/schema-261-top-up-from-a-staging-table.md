# SCHEMA-261: a staging table that had only filled gaps superseded a migration's copy

**How it showed.** A depot copied a table, received an update, and copied the table again to a staging table. One transaction added the missing rows from there to the first copy, updated a column of that, and dropped the original
together with the staging table. The update was in no table, and was not listed. So it was if the staging table was empty when it was read, or the statement that read it was rolled back.

**Cause.** Since [SCHEMA-164](schema-164-temporary-copy-in-the-dropping-transaction.md) a copy that goes still supersedes if it has been copied on. Any write to enough of the target's rows passed for that.

**Fix.** It must have had rows, the target's rows must have been written anew, and no older copy may be among the target's inputs (`copies_at_commit` in `tables/src/database/transaction/copies.rs`).

**Test.** `top_up_from_a_staging_table_hides_what_a_migration_missed`.
