# PROM-14: a depot's own move of a late row counts as a transaction in two scopes (open)

**How it showed.** A table was given its scopes, and a late row arrived in the global scope. A depot moved it to region 3, and was restored before a node of that region had heard. Other
tablets had the global half of the move, which comes with every batch, so all depots held all of them back until `siding.release`. No client had written across scopes. Seed 1018
of `record.py`, where 464 transactions were held. 737ac3f has it too.

**Cause.** The depot's upkeep (`tables/src/conflicts/upkeep.rs`) moves such a row by an ordinary commit, whose two scopes are parts that need each other (`store/src/write/placer.rs`).

**To try.** The global half erases the row's values, so it must not simply stop needing the other: the row would be lost unlisted. Erase them only once another
node has the new half. SYNC-18 is the like for a client's move.

**Test.** The case `lost_scoping_of_a_late_row_holds_tablet`.
