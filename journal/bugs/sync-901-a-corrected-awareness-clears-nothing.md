# SYNC-901: a corrected awareness clears nothing

**How it shows.** Until it hears from a full depot, a tablet holds a mate's batches back, or a regional depot's tables stay in doubt. Seed 557061 found it.

**Cause.** A node's awareness excused some of its writes from needing a clearance. When it corrected that awareness it wrote none, and no other node nearby could.

**Fix.** The correction now has the clerk look at that border's clearances again (`store/src/borders/clerk.rs`).

**Test.** `a_mate_needs_no_depot_after_a_write_to_a_row_that_has_come_back`.
