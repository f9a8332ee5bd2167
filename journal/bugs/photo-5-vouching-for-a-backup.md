# PHOTO-5: a keeper vouched for a backup that lacked the value

**How it showed.** A photograph was backed up, replaced, and put back after the next backup. The depot said that it was backed up, the author evicted
it, and a restore lost it.

**Cause.** The mark of a value that a new backup no longer referred to was never removed.

**Fix.** Such marks are removed. A mark also names the write that was saved, and vouches for no later one, so a mark that outlives its backup, through
a crash or while the next is running, does no harm. A restored node has no marks.

**Tests.** `keeper_vouches_for_a_backup_that_lacks_the_value`.

**Cost, and what is left.** The marks have a new form on disk; an old one counts as missing. A backup looks up each attachment's row once more.
