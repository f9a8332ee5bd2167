# LEDGER-6: a moved row named the forwarding depot as its writer

- **Found by:** an independent model-run check of clients' records. OPS-9 is the same bug in `siding.lost_updates`.
- **How it showed:** `_written_by` was the tablet on the depot, and the depot on a tablet of the row's new scope.
- **Cause:** Only a writer's heads name its node, and they stay in the scopes where it wrote.
- **Fix:** Whoever copies cells to a new scope lists their writers' origins beside them (`write/authors.rs`).
- **Not chosen:** A table of all writers would grow on every tablet with each restart in the fleet. One for each scope needs a later commit, and is wrong until then.
- **Test:** `nodes_agree_on_who_wrote_a_moved_row`, `lost_update_of_a_moved_row_names_the_depot_as_its_writer`.
- **Cost:** A moved row has one more cell, with 40 bytes for each writer that has no head in its new scope or the global one. A move looks those heads up. That was not timed.
- **What is left:** A row that an earlier release moved gets the list only when a cell is next copied. `row_that_0_4_0_has_moved_names_its_forwarder` is expected to fail.

**In 0.6.0** a full depot writes the missing lists when it is upgraded ([earlier-releases.md](../earlier-releases.md)).
