# PROM-18: a late row that two nodes move is shown with a NULL key (open)

**How it showed.** A table had been given its scopes, and a late row arrived in the global scope. A depot moved it to region 3, while a tablet moved it to region 1. The tablet then showed the
row with NULL in its key and its other columns, until a node that holds both regions had heard of both moves. Seed 1039 of `record.py`, and probably 1035. 737ac3f has it too.

**Cause.** The depot's `withdrawal` (`tables/src/scopes.rs`) erases the values in the global scope, and keeps them as conversions in region 3. The erasures reach every node, and beat the tablet's
copies in region 1. The tablet's move wins, so it shows the row, and it lacks region 3. PROM-14 has the same erasure at its root.

**To try.** Let a withdrawal's erasure count only in the global scope, or erase only once every node has heard of the move.

**Test.** The case `late_row_that_two_nodes_move_reads_null`.
