# DESIGN-5: a full depot waited for a revoked author

**Found by** a model-run review of the design. It was known, and had no test.

**How it showed.** A salvaged tablet had lost a mate's writes, and that mate was revoked. The depot held the tablet's batch back for the mate all the same.

**Cause.** A warning names writers and not nodes. The depot looked the node up in its stored head of that lane, and had none.

**Fix.** It also looks among the heads of the staged batches, whose signatures have been checked.

**Test.** `full_depot_does_not_wait_for_a_revoked_author_whose_lane_it_has_never_had`.

**What is left.** If the salvage has lost every head of that writer too, nothing names the node, and the wait needs `siding.release`.
