# PHOTO-20: a second loss in a dismissed row was never listed (partly open)

**How it showed.** A lost photograph was dismissed and taken again. When the new one was lost too, nothing was listed. Nor was a value listed again
that had once been lost and found.

**Cause.** A dismissal was keyed by the row, and a value's entry was written only once.

**Fix.** A dismissal names the value, its write and its listing. A value that was found is listed again if it has been written since, or if every
depot says that it lacks it.

**Tests.** `second_loss_in_a_dismissed_row_is_never_listed`, `an_attachment_that_was_found_and_is_lost_again_is_listed_again`.

**Cost, and what is left.** Dismissals of lost values that older versions wrote no longer count. A value that was found and lost again, with no new
write, is not listed while a depot cannot be asked.

`an_attachment_that_is_lost_again_is_listed_although_a_depot_is_away` shows that, and is expected to fail. No fix was built. To list it after ten minutes, like a first loss, would also list a value that the
absent depot has found, and the two would take turns at the entry.
