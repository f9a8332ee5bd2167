# SCHEMA-263: a dismissed update came back as a late delete

**How it showed.** A table had been emptied and filled again, and its old rows collected. A restored tablet delivered an update of one, and was lost. The depot dismissed that entry. When another tablet got the update and
its dismissal in one batch, every node listed a delete that nobody had made.

**Cause.** The dismissal of a collected row's update writes a delete. Since [SCHEMA-5](schema-5-offline-work-undone.md) a node marks a delete of such a row as it arrives, and could not tell this one from a user's.

**Fix.** That delete yields, like the delete of a dropped table's row (`write_delete` in `store/src/write/write_set.rs`). It is never listed, and a real late delete still beats it.

**Test.** `dismissed_update_of_a_collected_row_comes_back_as_a_delete`.
