# TOOLS-141: undo refuses over a value that it does not need

**Found by** an independent model-run test of the last fixes.

**How it shows.** It gives `55000` for an unknown `quiet` value, although that column has been written since and would stay.

**Cause.** Since CORE-127's fix the whole entry was marked as partial, and not the column.

**Fix.** The undo keeps a set of the unknown cells. It costs nothing.

**Test.** `--case TOOLS-141`.
