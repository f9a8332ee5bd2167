# TOOLS-141: undo refuses over a value that it does not need

**Found by** an independent model-run test of the last fixes.

**How it shows.** It gives `55000` for an unknown `quiet` value, although that column has been written since and would stay.

**Cause,** by reading. Since CORE-127's fix the whole entry is marked as partial, and not the column.

**Open.** No fix has been tried. `note_is_undone_beside_an_unsent_quiet_value_that_is_not_needed` is expected to fail.
