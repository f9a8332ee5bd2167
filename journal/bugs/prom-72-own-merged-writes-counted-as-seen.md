# PROM-72: a migration destroyed rows that came back to a restored depot, unlisted

**How it showed.** In seed 2006 of `record.py` a cloned tablet's `ON DELETE CASCADE` failed with 23503, as in PROM-17, when a child of its twin's arrived meanwhile. The same cause loses data:
a restored depot copies a table, gets a row of its own back from a tablet, and drops the table. The row is in no copy and is not listed.

**Cause.** A write counted as late only if another node had made it, since those of the node's own sessions count as seen. But a merge can bring writes under the node's own key.

**Fix.** Within a transaction, only the writers of the present run are the node's own (`was_merged` in `tables/src/transaction/merges.rs`). The node may be restarted between a copy and a later drop, so
the record of a copy now has its time. A write that the copy lacks is late if its writer's last commit was before that.

**Tests.** `drop_destroys_a_restored_depots_own_row`, `later_drop_destroys_a_restored_depots_own_row`, `cascade_fails_on_a_restored_depots_own_child`, and
`control_drop_lists_no_own_write_of_an_earlier_run`.

**Cost.** The local record of a copy has one more field. After a restart, a drop can needlessly list the node's own writes that raced with the copy, or that it made with its clock set back.

**What is left.** Between two transactions, a clone that writes after the copy looks like a later run of the node itself, and so does a lost run whose clock was fast. Telling them apart would take a
local record of the folder's runs, which has not been tried. `later_drop_destroys_a_clones_newer_row` is expected to fail.
