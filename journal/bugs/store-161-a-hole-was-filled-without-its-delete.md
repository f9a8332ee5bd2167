# STORE-161: a salvage brought rows back whose tombstones it could read

**How it showed.** A depot had lost 1,000 tombstones and was salvaged. A node that could read them all mended from it, and then showed those rows again, some or all of them with no values.
The depot's loss stayed listed.

**Cause.** A salvage filled no hole from a tombstone, since the copy's sender may have collected that. But the root came without it: as news, if the depot had lost its head too,
or since [STORE-134](store-134-rows-in-a-gap-filled-no-holes.md) from an older form of the row that a bad block had uncovered.

**Fix.** A tombstone whose delete is a hole was not collected, so it is taken (`fill_holes_of_copy` in `store/src/repair/salvage.rs`).

**Test.** `a_tombstone_fills_the_hole_of_its_delete`.

**Cost.** None.
