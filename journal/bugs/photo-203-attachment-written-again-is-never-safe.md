# PHOTO-203: an attachment that was written again as an ordinary value never counted as safe

**How it showed.** Seed 31560103 of the simulation's `rushed::backlogs`, and later 41500931 of `two_releases` and 41520690 of `each_addition_counts`. All failed before 0.7.0's changes to sync too.
A tablet kept counting a file as unsafe after the only keeper's backup. Nothing was lost: the tablet and the keeper both had the file.

**Cause.** The row had left the holder's scope, or the holder had lost the scope. The row was then given the same bytes as an ordinary value. The depot's reference was ordinary, so its backup recorded no mark for the file.
The holder cannot see the later write, and waited for that mark or for a second keeper.

**Fix.** A backup marks every large value that it has, and not only the attachments. That deletes a condition. Marking only those that are on offer would miss a holder that is offline during each backup.

**Cost.** One local record for each ordinary large value, and one read of its row in each backup. That was not timed.

**Tests.** `a_backup_makes_an_attachment_safe_that_was_written_again_as_an_ordinary_value`, and `a_backup_ends_the_custody_of_an_orphan_whose_bytes_are_now_an_ordinary_value`.
