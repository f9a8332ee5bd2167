# PROM-80: a tablet keeps an attachment that was replaced after its row had left

**How it showed.** The simulation's check that deleted photographs are freed fails for the seeds 9100122, 9100133, 9100151, 9100192 and 9100228, which are 5 of the 300 from 9100000. It only takes disk.

**Cause.** It is what is left of [PHOTO-22](photo-22-files-of-moved-rows.md). In all five, the row had moved and its attachment was then overwritten in a scope that the node lacks. That node still has the
old cell, and cannot know. It kept the file before PHOTO-22's fix too, but so did the depot, and the check excuses whatever the depot refers to.

**Fix.** After each start, and then every hour, a node that is no keeper offers the attachments whose rows have left it once more. It frees one only if a keeper signs that it has seen that very write
overwritten or deleted, and no open snapshot shows the row. Any other answer leaves the file where it is. Freeing them as soon as the row leaves would be simpler, but a reader's copy can be the last.
Its author needs a second keeper's word ([PHOTO-131](photo-131-freed-on-one-keepers-word.md)).

**Tests.** `a_value_that_no_row_refers_to_is_freed_on_every_node` has the five seeds. The case `tablet_keeps_what_was_replaced_in_another_scope` has real nodes.

**Cost.** A tablet that has attachments wakes once an hour, reads their rows, and exchanges an offer and a receipt for each whose row has left.
