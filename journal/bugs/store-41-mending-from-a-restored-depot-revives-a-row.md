# STORE-41: mending from a restored depot revives a collected row (open)

**How it showed.** While STORE-40 was reduced. A depot is restored to before a delete that all had collected, and a damaged tablet takes its copy from it. No other node holds the scope. The row is back on the depot, and nothing is listed.

**Cause.** The salvage only adds to the copy. It leaves out the heads that would vouch for the row (`leave_out_collected_heads`), so that the next peer that knows better sends a live set. Here there is no such peer.

**Not fixed.** No fix was tried. The salvage would have to make a live set from the damaged database, where that has no gap, or else list a loss.

**Test.** `mending_from_a_restored_depot_revives_a_collected_row` is expected to fail.
