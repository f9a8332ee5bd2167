# SYNC-62: releasing a lost depot's move hid an unscoped row for good

**How it showed.** A late row with no region had stayed in the global scope. A depot gave it region 2, and was lost when only a tablet of region 1 had heard. After `siding.release` the
row was gone from every node, although the other depot still had all of its values.

**Cause.** A depot's move out of the global scope is not signed, so the old half alone does not let the row into its new scope. The fix of
[SYNC-61](sync-61-release-of-a-lost-scoping-erased-the-table.md) kept only the rows whose values had been withdrawn, and a plain UPDATE withdraws none.

**Fix.** A depot parks every row that it showed, and that such a half would leave nowhere. It never does so for the schema's or the membership's rows, whose cells must be signed.

**Test.** The case `release_of_a_lost_move_out_of_the_global_scope_hides_the_row`.

**Cost.** A parked row that has no region is on depots only, until it is given one. No format changed.
