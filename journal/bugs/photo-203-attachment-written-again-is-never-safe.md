# PHOTO-203 (open): an attachment that is written again as an ordinary value never counts as safe

**How it showed.** Seed 31560103 of the simulation's `rushed::backlogs`, also at the commit before 0.7.0's changes to sync. A tablet kept counting a file as unsafe after the only keeper's backup. Nothing is lost.

**Cause.** The row had left the author's scope, and was then given the same bytes as an ordinary value. The depot's reference is ordinary, so its backup records no mark for the file.
The author cannot see the later write, and waits for that mark or for a second keeper.

**Test.** `a_backup_makes_an_attachment_safe_that_was_written_again_as_an_ordinary_value` is expected to fail. Its control writes the bytes again as an attachment. No fix has been tried.
