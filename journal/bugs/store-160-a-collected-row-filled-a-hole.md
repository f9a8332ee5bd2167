# STORE-160: a deleted row that had once been updated filled a hole

This came with the fix of [STORE-134](store-134-rows-in-a-gap-filled-no-holes.md), and was found by attacking it.

**How it showed.** A depot had lost a row with an update. A second node had that row removed by the live set of a third, and then lost the file with the removal. It mended from the depot,
and showed the row again until it next met the third.

**Cause.** An uncovered row counts as gone if the survey has found all of its places vacant. But a survey counts holes as occupied, and no tombstone closes the hole of an update.

**Fix.** A row in a gap fills no hole in a scope in which the place of its root is vacant.

**Test.** `an_updated_row_that_a_live_set_had_removed_fills_no_hole`.

**Cost.** None.
