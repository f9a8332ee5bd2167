# STORE-220: a forged tombstone had a depot delete a row of the catalog

This was found by attacking the fix of [STORE-200](store-200-repair-spread-a-row-whose-delete-was-lost.md).

**How it showed.** A stolen tablet relayed a writer's head without one row of the schema, and put a tombstone of a made-up user's row in its place. It also listed a loss. The depot collected that tombstone.
When repair brought the real row, the depot deleted it. So did a salvage that found the row in its copy. A row of the membership would have gone the same way. This was shown between stores.

**Cause.** `rows/COLLECTED` names places, and not rows. Both ways of deleting a collected row anew took any row at such a place for the one that had been collected.

**Fix.** Both leave out every table that is not a user's, since no row of those is ever collected (`delete_if_collected_here` in `store/src/gc/live_set.rs`, `delete_again` in `store/src/repair/missed_deletes.rs`).
A thief can still have a user's row deleted in this way, but only in a scope where it could delete that row itself.

**Tests.** `a_forged_tombstone_has_no_repair_delete_a_row_of_the_catalog` and `a_forged_tombstone_has_no_salvage_delete_a_row_of_the_catalog`.
