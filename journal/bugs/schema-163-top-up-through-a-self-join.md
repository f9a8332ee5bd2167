# SCHEMA-163: a top-up through a self-join passed for a new copy

**How it showed.** A depot copied a column, received an update, ran `UPDATE readings t SET depth = coalesce(o.depth, t.mm) FROM readings o WHERE o.id = t.id`, and dropped `mm`. The update was neither copied nor listed.
So it was if the first copy's values came through a subquery, a function, an upsert's join or a union, or went to a second column or table. A `TRUNCATE` took any top-up for a new copy.

**Cause.** What was left of [SCHEMA-136](schema-136-top-up-passes-for-a-new-copy.md). Only an UPDATE's reads of its own row were looked at.

**Fix.** A copy that takes any values from the target of an earlier one supersedes and replaces none (`is_top_up` in `tables/src/database/transaction/copies.rs`). `TRUNCATE` and `DELETE` no longer have a rule of their own
for what supersedes a copy, and use that of `DROP`.

A new table may have a column and its earlier copy side by side, but not blended into one value.

**Tests.** `top_up_through_a_self_join_hides_what_the_first_copy_missed`, and the case after it.

**Cost.** The commit of a whole copy that has other inputs reads the records of the table's copies. A migration that joins a table to a report made from it does not supersede that report, so its `DROP` lists what the report lacks.
A `TRUNCATE` just after a backup lists what that lacks if its own transaction's copy leaves a column out, or has no index where the backup has one.
