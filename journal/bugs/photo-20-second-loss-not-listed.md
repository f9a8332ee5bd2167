# PHOTO-20: a second loss in a dismissed row was never listed

**How it showed.** A lost photograph was dismissed and taken again. When the new one was lost too, nothing was listed. Nor was a value listed again
that had once been lost and found.

**Cause.** A dismissal was keyed by the row, and a value's entry was written only once.

**Fix.** A dismissal names the value, its write and its listing. A value that was found is listed again if it has been written since, or if every
depot says that it lacks it.

**Tests.** `second_loss_in_a_dismissed_row_is_never_listed`, `an_attachment_that_was_found_and_is_lost_again_is_listed_again`.

**Cost.** Dismissals of lost values that older versions wrote no longer count.

**How it ended.** That fix listed nothing while any depot could not be asked. To list after ten minutes, like a first loss, would also list a value that the absent depot has found, and the two would take turns at the entry.
But the entry is signed, so it says who found the value. Only that keeper's word matters: the value is listed again once the finder lacks it or has left, after the usual wait for other depots. A depot that has the bytes
then becomes the finder, and nobody overrules it while it is away. `an_attachment_that_is_lost_again_is_listed_although_a_depot_is_away` passes unchanged. It caught a first version in which a finder overruled itself, since its want had outlasted the value's arrival.
That want also pinned the file, so a review now ends the wants whose files have turned up.
