# STORE-20: a node that mended from a salvaged peer lost rows that it could read

**How it showed.** Both depots had one bad block, in different rows. The operator salvaged one, and the other mended from it. The 128 rows that the first had lost were then gone from both.

**Cause.** A salvage with no peer has heads that cover its holes. The second salvage saved only what the copy's heads did not cover.

**Fix.** If the copy lists any loss, the salvage first repairs it from the damaged database, as a sound peer would. Rows that may have been collected are let through only if the damaged
database had seen every collected delete. Repair then takes the rows on to the first depot.

**Test.** `mending_from_a_salvaged_peer_copies_its_holes`.

**Cost.** While any loss is listed, a salvage reads its rows once more, and looks each up in the copy.

**What is left.** The holes are still copied if the fleet has collected a delete that the damaged node never saw (`mending_copies_holes_after_a_missed_collection`).
The entry stays although the rows are back (`rows_that_came_back_stay_listed_as_lost`). Both cases are expected to fail.
Dismissing the entry first does no harm: see `mending_fills_holes_whose_entry_was_dismissed`.
