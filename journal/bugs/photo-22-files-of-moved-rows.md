# PHOTO-22 (open for ordinary values): the files of a moved row's old values stay

**How it showed.** A row moves to another scope, and its photograph is then overwritten. The file stays on the depot and on the old scope's tablets
until the row is deleted.

**Cause.** The row's fragment in the old scope keeps its cell, which counts as a reference.

**Fix, for attachments.** Such a cell is no reference on a node that has a later write of its column (`Document::blob_cells`). The file then goes just as if the row had stayed,
and a keeper tells an author who offers it that it is obsolete. No cell changes. A tablet that lacks the new scope [asks a keeper](prom-80-unreferenced-value-is-kept.md).

**Tests.** `replaced_attachment_of_a_moved_row_is_never_freed`, and the control `late_attachments_of_a_moved_row_are_delivered_unless_overwritten`. It cost nothing.

**What is left.** An ordinary value stays, since every holder of the old scope must have the bytes of its cell. No data is lost. `removed_photograph_of_a_moved_row_is_never_freed` is expected to fail,
and the fault run still exempts moved rows from its check that files are freed. With attachments taken out of that exemption, three runs of 9 nodes and 40 s found no violation. That is too few to make it the rule.

Erasing the old cell, as a delete does, was considered and not done. If a concurrent move brings the row back, a tablet that lacks the other scope would show NULL
until a depot has forwarded the new value. And the erasure can outlive the overwrite: tablets of the old scope carry the one and not the other, so the loss of one depot would take both photographs.
Erasing would be sound once every holder of both scopes has seen the move and the overwrite, which only the collector could tell. That has not been tried.

Keeping the cell and freeing only its bytes, as for an attachment, was considered too. The old scope's tablets cannot know of the overwrite, so each first copy of that scope would ask for the bytes. A depot would have to
answer that the value is lost, and the tablet would go on asking for it, and count it as damaged. A concurrent move back would then show a row that cannot be read. That risks more than the disk that it saves, and has not been tried either.

A third plan, to treat every ordinary value in a fragment that its row has left as an attachment, was read against the code and not built. A receiver decides from each item alone which bytes a batch waits for (`sync/src/staging/payload.rs`),
and the move may be in another item or batch. And a tablet's late write in that fragment is a live value, which would then be delivered without its bytes. That would risk a loss to save disk.

**With lost updates.** A value that has lost a race outlives its row, if the deleter never had it. If the row had moved, the old scope's tablets keep that file and list nothing. Seed 1100006 of the fault run
failed `PhotosFreed` that way at 8331f529, on four tablets. The checker's exemption for moved rows ended with the row's delete, which used to erase every value.
It now also covers a value of a moved row while the depot lists that very value as lost. The row's other values must still be freed.

That seed's record still fails for three files whose rows never moved, and seed 1100013 fails likewise. The hash of each such file is in a batch that was still staged on its node, from the seconds before a tablet's folder was emptied.
A staged batch pins its values, and an interrupted one is given up only after one or 14 days, by a clock that the fault run does not put on. The checker does not excuse that, and it is fixed as [PHOTO-201](photo-201-a-staged-batch-kept-outdated-values.md).

[The values that a row leaves behind](../left-values.md) has a design that would end this too.
