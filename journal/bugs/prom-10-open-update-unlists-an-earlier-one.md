# PROM-10: an update of a collected row erased an earlier late update from the list

**How it showed.** A restored node updated a row that the fleet had deleted and collected, and that was listed as `update_delete`. The node caught up while a second
update of the row was open. When that committed, the first update left the entry on every node, and was lost. Seed 1005 of `record.py`. 737ac3f has it too.

**Cause.** To list the second update with its key, `WriteSet::delete_if_collected` deleted the row as the transaction saw it. That
counted the late writes among what it saw as seen by the delete.

**Fix.** That delete leaves out the writes which the node still lists, and those that a listed value was converted from. A commit that waits at the gate
while its row is collected follows the same rule.

**Tests.** The case `open_update_of_collected_row_unlists_an_earlier_one`, and `an_update_that_is_open_through_a_live_set_hides_no_earlier_update`, which also has moved rows.

**Cost.** None.
