# STORE-67: a lost file of other nodes' rows is not listed (open)

**How it shows.** A depot loses a whole file, or a record of its log, with rows that a tablet has delivered and that no other depot has yet. It mends from another depot, and lists nothing. The tablet brings the rows back
by repair. But if it has been wiped meanwhile, they are gone with no word.

**Cause.** The rows' items are lost with them. All that is left is a run of places with no item, and a merge leaves such places by right, where its sender had overwritten a write.
A node's own commits write a removal for each place that they leave empty (STORE-11), and merges do not. If the head is lost too, nothing is left at all.

**Why it is open.** Listing every such run would list losses that never were, whenever a damaged depot has just taken a batch with an overwritten write. A merge could mark the first place of each lane that it brings,
and the salvage could then tell the batches that came after the lost file. That changes every merge, would not help if the head is lost, and has not been tried. The node does wait for a depot that may have those places (STORE-63).

**Test.** `a_depot_lists_a_lost_file_of_a_tablets_rows_that_its_copy_lacks` is expected to fail.
