# SCHEMA-204: a second copy that has lost an update supersedes a migration's

**How it shows.** A depot copies a table with `CREATE TABLE ... AS`, receives an update, and copies the table again to one with an index. An earlier transaction than the `DROP` deletes the updated row there, or drops its column.
Or the second copy only ever had `mm > 0`, or took its values from a copy of the first, which has been dropped since. The `DROP` of the original then lists nothing, and the update is in no table.

**Cause.** A whole copy with an index supersedes one without ([SCHEMA-91](schema-91-drop-goes-by-the-last-copy.md)). The node knows which writes that copy has read, but not what it has kept of them.

**Why no better guess would do.** These histories send the same statements: a backup, and then a migration whose new table is cleaned or converted before the old one goes; and a migration, and then a staging table or a report. Only the tables' names
tell them apart. The first must list nothing, since every write since the backup would be listed. The second must list the update. To look each late row up in the second copy would take a mapping of rows and columns, which a record does not have.
A top-up is [followed through other tables](schema-262-top-up-through-a-third-table.md) by the records of their copies, which a dropped or temporary table does not have.

**Test.** `second_copy_that_has_lost_the_update_hides_what_a_migration_missed`.

**Fix.** Nothing that is read or copied later makes up for the first read or copy, and the code that judged it is gone ([history.md](../history.md)). The case's steps and expectations are as they were.
