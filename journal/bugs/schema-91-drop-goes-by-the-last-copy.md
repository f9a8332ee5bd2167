# SCHEMA-91: a DROP went by the last copy, which may not be the migration's

**How it showed.** A depot copied a table, received an update, and dropped the table. The update was listed, unless the table had been copied again after it arrived: wholly, as to a backup,
or by a report if the migration had left some rows out. It was then missing from the new table, and nothing was listed.

**Cause.** A node kept one record for each table and column, and did not know where a copy went. A later copy replaced the record.

**Fix.** There is a record for each place that the values went to (`tables/src/database/transaction/copy_records.rs`), and a DROP counts as seen only what all of them have. A copy replaces a record
only if it fills the same place wholly again. A whole copy supersedes another if it stands better: its target is still there and the other's is not, it has an index and the other has none or
lacks rows, or they stand alike and the dropping transaction has made it. So a write that a known copy lacks is listed, or is in a whole copy that outlives the DROP.
The rule of [SCHEMA-79](schema-79-report-replaces-a-copy-after-a-restart.md) is gone, since this one covers it.

**Tests.** `backup_table_replaces_a_migrations_copy`, `report_replaces_a_copy_of_some_rows`, `later_copy_elsewhere_hides_what_the_first_missed`, and the control `migration_supersedes_an_earlier_backup`.

**Cost.** The record has a new format. A DROP lists more than before where two copies stand alike: after `CREATE TABLE a AS TABLE t`, an update, and `CREATE TABLE b AS TABLE t`, only the names say
which is the backup. So the update is listed, although `b` has it. A job that adds a report to one table every day counts from its first run, for up to 60 days.

**What cannot be told.** For the same reason, a transaction that makes `b` and drops `t` is taken for the migration, unless `a` has an index and `b` has none. If `b` was the backup, the update is in `b` and not in `a`.
