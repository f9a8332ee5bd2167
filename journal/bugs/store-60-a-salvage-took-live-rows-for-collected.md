# STORE-60 and STORE-61: a salvage's live set took live rows for collected

Both came with the fix of STORE-41, and were found by attacking it with random histories of three nodes.

**How it showed.**

- STORE-60: a damaged node mended from a restored depot, and could not read some rows that the depot lacked. An offline node still had them. When the two met, it lost them too.
- STORE-61: a node gave a scope up, got an older state of it back, and then lost a head. Its salvage removed from the new copy the rows that it had yet to get. Nothing was listed.

**Cause.** In STORE-60 the salvage kept a horizon that lay beyond its holes, so its live sets said that the lost rows had been collected.
In STORE-61 the note of collected places stood in for the lost head, and told of how far the node had come before it gave the scope up.

**Fix.** A scope with a hole inside a horizon gets no live set and keeps no heads, as with a lost delete. And while any head is unreadable, a missing row proves nothing: only the note counts.

**Tests.** `a_salvaged_node_does_not_pass_off_its_lost_rows_as_collected`, `salvage_takes_no_row_for_collected_that_a_regained_scope_had_yet_to_get`.

**Cost.** What is left of STORE-40 is met by more salvages: those that lose rows, and whose copy has missed a collection that reaches past them.
