# PROM-82: rebuilding a table lists values that the depot had already seen (open)

**How it showed.** In seed 3017 of `record.py`. One depot set a column in all rows of a table. Another read that, and then, in one transaction, copied the table's other columns to a new one and dropped it. The six
values were listed as `schema` on every node. Nothing was lost. Seeds 4002 and 4014 ended alike, and in 4014 a column that the rebuild did copy was listed too.

**Cause.** The second depot had copied that column some seconds before. A drop now goes by the oldest recent copy of any column, since the table may be being split in two (`seen_by_last_copies` in
`tables/src/transaction/copies.rs`). The case passes on 9911b7b7, before that rule.

**Why it stays.** The values are in no copy. The node cannot tell a column that is given up from one that the earlier copy was meant to keep, and then they must be listed. No fix has been tried.

**Test.** `rebuild_lists_a_value_that_the_depot_had_read` is expected to fail.
