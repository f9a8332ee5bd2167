# SYNC-901: a corrected awareness clears nothing

**How it shows.** A regional depot's tables stay in doubt until it hears from a full depot.

**Cause.** A node's awareness excused some of its writes from needing a clearance. When it corrected that awareness it wrote none, and no other node nearby could.

**Fix.** The correction now has the clerk look at that border's clearances again (`store/src/borders/clerk.rs`).

**Test.** No directed one. Seed 557061 of `moves_that_go_ahead_tear_nothing` fails before commit `f4428f0a`, and passes with it.
