# PROM-72: a migration destroyed rows that came back to a restored depot, unlisted

**How it showed.** In seed 2006 of `record.py` a cloned tablet's `ON DELETE CASCADE` failed with 23503, as in PROM-17, when a child of its twin's arrived meanwhile. The same cause loses data:
a restored depot copies a table, gets a row of its own back from a tablet, and drops the table. The row is in no copy and is not listed.

**Cause.** A write counted as late only if another node had made it, since those of the node's own sessions count as seen. But a merge can bring writes under the node's own key.

**Fix.** A head that a folder has written itself is stored without a signature, and one that was merged has one. That tells the two apart (`is_local_write` in `store/src/read/ranges.rs`). A first fix went by
the writers of the present run and the time of the copy. It still destroyed what a running clone wrote after the copy, and missed [PROM-74](prom-74-settled-own-commit-counted-as-seen.md).

**Tests.** `drop_destroys_a_restored_depots_own_row`, `later_drop_destroys_a_restored_depots_own_row`, `later_drop_destroys_a_clones_newer_row`, `cascade_fails_on_a_restored_depots_own_child`, and
`control_drop_lists_no_own_write_of_an_earlier_run`.

**Cost.** If a node is restored from a backup between a copy and a drop, the drop also lists what the node itself wrote after the copy, since a backup's heads are signed.
