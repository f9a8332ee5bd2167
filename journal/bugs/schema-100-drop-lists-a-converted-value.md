# SCHEMA-100: a drop listed values that a copy had, if they had been converted since

**How it showed.** In seeds 7034, 7048 and 7081 of `siding-lab migrations`, once a `USING` counted as a copy ([SCHEMA-1](schema-1-migration-erases-merged-rows.md)). Dropping the column that it had read listed every value that
a peer had ever written to it. Any copy did the same if its source was rewritten before the drop. Nothing was lost.

**Cause.** A copy knew what it had seen by the writes' places, and a conversion or a fence gives a value a new place.

**Fix.** The record has each writer's latest time too, which a conversion keeps (`SeenWrites` in `tables/src/database/transaction/copy_records.rs`).

**Test.** `drop_lists_a_copied_value_that_was_converted_since`.

**Cost.** The record is about twice as large. In a row that has changed scope, a time does not tell, so its converted value is still listed.
