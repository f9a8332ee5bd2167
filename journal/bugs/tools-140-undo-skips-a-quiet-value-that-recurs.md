# TOOLS-140: undo skips a quiet value that recurs

**Found by** an independent model-run test of the last fixes.

**How it shows.** An offline tablet sets a `quiet` column to a value that the row once had, and then to another. Undoing the second gives the depot's value, and not the first.

**Cause,** by reading. `mark_partial` accepts any old value in the row's history, and not only one that a concurrent write has replaced.

**Open.** No fix has been tried. `undo_skips_no_unsent_quiet_value_that_the_row_once_had` is expected to fail.
