# SCHEMA-164: a temporary copy in the dropping transaction superseded a migration's copy

**How it showed.** A session copied a table with `CREATE TABLE ... AS`, and an update arrived. One transaction then copied the table again, to a temporary one, and dropped or emptied it. The update was not listed, and went with the session.
So it was with a staging table that the transaction made and dropped, or emptied after the `DROP`.

**Cause.** What was left of [SCHEMA-135](schema-135-temporary-copy-supersedes.md) and [SCHEMA-160](schema-160-copy-that-goes-with-the-drop.md). The `DROP` itself chose the copies to go by, when it could not know what would become of them.

**Fix.** The commit chooses (`copies_at_commit` in `tables/src/database/transaction/copies.rs`). A copy supersedes no other if it is then temporary, emptied or gone, unless the transaction has copied all of its rows and columns on to a lasting table.
So a rebuild by way of a temporary table lists nothing, and a statement need no longer say which tables it drops together.

**Tests.** `temporary_copy_in_the_dropping_transaction_hides_what_a_migration_missed`, and the case after it.

**Cost.** After a backup, a rebuild by way of a temporary table lists what the backup lacks if it leaves rows or columns out in its second step, or takes that step in a later transaction.
So does a transaction that rebuilds one table three times, or twice with a column left out.
