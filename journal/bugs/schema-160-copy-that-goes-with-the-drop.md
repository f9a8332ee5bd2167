# SCHEMA-160: a copy that went with the DROP superseded a migration's

**How it showed.** A depot copied a table, received an update, and copied the table to a staging table with a key. Then it ran `TRUNCATE staged; DROP TABLE readings` in one transaction,
or `DROP TABLE staged, readings`. The update was in no table, and was not listed.

**Cause.** The fix of [SCHEMA-138](schema-138-emptied-copy-supersedes.md) counted only committed rows. And a statement drops its tables one by one, so the staging table could still be there.

**Fix.** A copy supersedes no other if the dropping transaction has emptied it, or the same statement drops it. Since [SCHEMA-164](schema-164-temporary-copy-in-the-dropping-transaction.md) the commit judges that (`copies_at_commit` in `tables/src/database/transaction/copies.rs`).

**Test.** `copy_that_goes_with_the_drop_hides_what_a_migration_missed`. It cost nothing.

**What is left.** A staging table that a later transaction empties or drops still had the update at the DROP, so that goes with it like any row of a dropped table.

**Since then** nothing excuses a late write. It is listed whatever is read or copied afterwards ([history.md](../history.md)).
