# BRINK-8: one much contested row stopped all commits

**Found by** an independent model-run stress test.

**How it showed.** Six tablets filled in one row of 500 columns on each of 18 days. Moving and deleting it then stopped the tablet's commits for 10 to 18 s, and the depot's for 2 to 5.

**Cause.** Forwarding and deleting scanned all of the row's cells for each cell, and a join inserted rivals one by one into a vector. Both ran under the commit lock, since only bytes counted as cost.

**Fix.** Those scans search for the one column, and a join passes over the rivals once. Rivals also count towards a change's budget ([the rule](../commit-lock.md)).
The same scans in `marks.rs` and in the numbering of edits went too.

**Tests.** `--case BRINK-8`. `the_cells_of_one_column_are_found_without_a_scan` and the properties of joins compare the new code with the plain way.

**Cost.** None that was measured.

**What is left.** A row keeps its lost values until they are archived, so each write still reads and writes all of them.
