# SCHEMA-163: a top-up through a self-join passes for a new copy (open)

**How it shows.** A depot copies a column, receives an update, runs `UPDATE readings t SET depth = coalesce(o.depth, t.mm) FROM readings o WHERE o.id = t.id`, and drops `mm`. The update is neither copied nor listed.

**Cause.** What is left of [SCHEMA-136](schema-136-top-up-passes-for-a-new-copy.md). An UPDATE counts as copying anew if it sets the target without reading it, and only reads of the row being updated are looked at
(`add_update` in `query/src/copying.rs`). Here the old value comes through the join.

**Not fixed.** No fix was tried, for lack of time. A column should not count as renewed if it is among the origins of its own new value, by whatever way.

**Test.** `top_up_through_a_self_join_hides_what_the_first_copy_missed`, which is expected to fail.
