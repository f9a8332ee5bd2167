# STORE-20: a node that mended from a salvaged peer lost rows that it could read

**How it showed.** Both depots had one bad block, in different rows. The operator salvaged one, and the other mended from it. The 128 rows that the first had lost were then gone from both.

**Cause.** A salvage with no peer has heads that cover its holes. The second salvage saved only what the copy's heads did not cover.

**Fix.** If the copy lists any loss, the salvage first repairs it from the damaged database, as a sound peer would. Rows that may have been collected are let through only if the damaged
database had seen every collected delete. Repair then takes the rows on to the first depot.

**Test.** `mending_from_a_salvaged_peer_copies_its_holes`.

**Cost.** While any loss is listed, a salvage reads its rows once more, and looks each up in the copy.

**Two remainders, fixed later.** The holes were still copied if the fleet had collected a delete that the damaged node never saw, since a lost row then looked like a collected one.
And the entry stayed although the rows were back. So an entry now has the places of its lost writes (`repair/losses.rs`). A row whose insert is among them is let through. Since [STORE-66](store-64-lost-rows-passed-for-collected.md) that goes by a row in its own scope, and not by the entry.
An entry is no longer listed once all of those places have their items again, which the damaged node looks at after each repair, and another node after its own salvage.
The tests are `mending_copies_holes_after_a_missed_collection`, `rows_that_came_back_stay_listed_as_lost`, `rows_that_repair_brought_back_stay_listed_as_lost` and
`mending_fills_holes_whose_entry_was_dismissed`. The entry has up to two more cells, and a few bytes for each run of neighbouring places.

**What is left.** Both need the lost places, which are unknown if the items were lost with the rows, and are not kept beyond 20,000 runs. The entry then stays until it is dismissed.
So it does if a lost write is overwritten or collected before the last has come back. In each case the loss stays listed, and the rows that were not let through are still in `salvaged-*`.

**How it ended.** An entry goes once each write is [accounted for](../listed-losses.md), whether by its item, a head or another salvage. That page has what no node can account for.
