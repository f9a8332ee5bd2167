# PROM-10: an update of a collected row erases an earlier late update from the list (open)

**How it showed.** A restored node updated a row that the fleet had deleted and collected, and that was listed as `update_delete`. The node caught up while a second
update of the row was open. When that committed, the first update left the entry on every node, and was lost. Seed 1005 of `record.py`. 737ac3f has it too.

**Cause.** To list the second update with its key, `WriteSet::delete_if_collected` (`store/src/write/write_set.rs`) deletes the row as the transaction saw it. That
counts the node's own late writes as seen by the delete.

**To try.** Leave out of that delete the cells which the node still has, as `Sieve::add_key_if_collected` does.

**Test.** The case `open_update_of_collected_row_unlists_an_earlier_one`.
