# PROM-82: rebuilding a table listed values that the depot had already seen

**How it showed.** In seed 3017 of `record.py`. One depot set a column in all rows of a table. Another read that, and then, in one transaction, copied the table's other columns to a new one and dropped it. The six
values were listed as `schema` on every node. Nothing was lost. Seeds 4002 and 4014 ended alike, and in 4014 a column that the rebuild did copy was listed too.

**Cause.** The second depot had queried that column some seconds before, in a transaction that filled a new column. That passed for a copy, and a drop went by the oldest recent copy of any column, since the table may be being split in two.

**Fix.** A node now knows where each copy went ([SCHEMA-91](schema-91-drop-goes-by-the-last-copy.md)). A column that the dropping transaction has queried and left out of its own whole copy is given up
(`is_given_up` in `tables/src/database/transaction/copy_records.rs`). That excuses an earlier copy within the table, and a backup of all columns that has no index. It never excuses a copy of some columns, which may be half of a split.

**Tests.** `rebuild_lists_a_value_that_the_depot_had_read` and the case after it. The last step of `later_copy_elsewhere_hides_what_the_first_missed` is the control.

**Cost.** Had the backup been meant to keep that column, the update that the dropping transaction has read is not in it, and is not listed. The statements are the same.
