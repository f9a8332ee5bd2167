# PROM-80: a tablet keeps an attachment that was replaced after its row had left (open)

**How it showed.** The simulation's check that deleted photographs are freed fails for the seeds 9100122, 9100133, 9100151, 9100192 and 9100228, which are 5 of the 300 from 9100000. It only takes disk.

**Cause.** It is what is left of [PHOTO-22](photo-22-files-of-moved-rows.md). In all five, the row had moved and its attachment was then overwritten in a scope that the node lacks. That node still has the
old cell, and cannot know. It kept the file before PHOTO-22's fix too, but so did the depot, and the check excuses whatever the depot refers to.

**No fix has been tried**, and the check is unchanged. The tablet evicts the file when it needs the room ([PHOTO-53](photo-53-never-evicted-after-a-move.md)).

**Test.** `a_value_that_no_row_refers_to_is_freed_on_every_node` is expected to fail.
