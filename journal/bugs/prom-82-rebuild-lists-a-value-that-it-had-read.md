# PROM-82: rebuilding a table listed values that the depot had already seen (open)

**How it showed.** Once, in seed 3017 of `record.py`. One depot set a column in all rows of a table. Another read that, and then, in one transaction, copied the table's other columns to a new one and dropped it. The six
values were listed as `schema` on every node. Nothing was lost.

**Cause.** Not established, and no case has been written. The second depot had copied a column of that table in a migration some seconds before, so the drop may have gone by the record of that copy
(`seen_by_last_copy` in `tables/src/transaction/copies.rs`). It did not show in the 13 runs before the fixes of SCHEMA-60 to 62 were merged.
