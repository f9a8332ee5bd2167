# SCHEMA-76: a drop erased what a copy had missed, if the copy was over a day old

**How it showed.** A depot copied a table or a column, waited a week for the crews, and dropped the original. What they had written meanwhile was in no copy, and was not listed.

**Cause.** The fix of [SCHEMA-60](schema-60-summaries-taken-for-copies.md) had a copy count for only a day, so that an old backup makes no needless entries. But crews are away for longer.

**Fix.** A copy counts for 30 days (`COPY_MICROS` in `tables/src/database/transaction/copy_records.rs`).

**Tests.** `drop_weeks_after_a_copy_erases_what_it_missed`, and `copy_counts_for_ever` for the other side of the limit. Both move the depot's clock.

**Cost.** For 30 days after a backup or a report, a DROP of its source lists the peers' writes that it lacks.

**What is left.** An older copy is one that the node does not know of, as in [SCHEMA-1](schema-1-migration-erases-merged-rows.md).

**Since then** what such a drop erases is in [the history](../history.md).

**Second fix.** A record lasts as long as its table, and all code for expiry is gone. `copy_counts_for_ever` demanded the loss after 31 days, and now demands the entries.
It costs a version vector for each table that was ever a copy's target, and a drop lists all that peers have written since the oldest.

A second model agreed to the changes of tests.
