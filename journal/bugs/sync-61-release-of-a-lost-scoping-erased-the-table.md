# SYNC-61: releasing a lost depot's scoping erased the table's rows

**How it showed.** A depot gave a table its scopes, and was lost when only a tablet of region 1 had heard. The other depot had every row, held that tablet back, and asked for
`siding.release`. The release erased every row of the other regions, on all nodes, however long ago they had been synced. Only one `incomplete` entry was listed.

**Cause.** Scoping erases each row's values in the global scope, and copies them to the new one. The tablet had all of the erasures, and only region 1's copies.
The surviving depot merged the erasures over the last copies of the values.

**Fix.** A depot that merges such an erasure, and has nothing in its place, keeps the value (`rescue` in `store/src/crdt/location.rs`). Nothing proves where the row was going, so it is
parked in the depots' scope, and upkeep moves it by its table's rule. If the other half turns up after all, it has the same writes.

**Test.** The case `release_of_a_lost_scoping_erases_other_regions`.

**Cost.** A merge of a scoping clones each value that it erases. After such a release, the rows are out of the tablets' sight until upkeep has moved them. No format changed.

**What is left.** A row that no surviving depot ever had is still lost ([PROM-14](prom-14-lost-scoping-of-a-late-row.md)).
