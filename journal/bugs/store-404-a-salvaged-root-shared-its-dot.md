# STORE-404 and STORE-406: a salvaged root shared its dot

A salvage gives new dots to what it can read of the lanes that it takes back. A large commit joins all of one row's cells into one item, and so does any salvage of a row that has moved.
But collection takes whatever is at a root's dot for the insert. Both bugs need a collection that did not wait for the salvaged node.

**STORE-404, a loss.** Found by reading, while we checked an idea for [SETTLE-2](settle-1-a-settled-update-is-listed-without-its-witness.md). The node's own unsynced update was at the root's dot.
A peer that had deleted and collected the row dropped all of that dot, and its live set took the update from the salvaged node too. Nothing was listed. Our first test passed unfixed, since a small commit keeps the items apart.

**STORE-406, a deleted row that came back.** Seed 45000040 of `a_salvage_leaves_no_deleted_row_alive`, which 0.7.0's earlier code fails too. A move was at the root's dot. On the depot the author's own root replaced the salvaged one, and then went with a live set.
The move kept the dot in use, so the depot's live sets left the root on the salvaged node, and repair brought it back.

**Fix.** An insert that is announced again gets a dot of its own (`Placer::place_adopted_insert`). That is enough for peers of 0.6.0 as well.
For what a salvage by 0.6.0 has joined, the sieve and live sets also keep the updates at such a dot. Our first version split off only the updates, and so missed STORE-406.

**Tests.** `an_update_that_a_salvage_has_saved_is_listed_if_its_row_was_collected_meanwhile` and `a_salvaged_row_that_has_moved_goes_once_it_has_been_collected`.
