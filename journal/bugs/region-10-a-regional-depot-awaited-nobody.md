# REGION-10: a regional depot said that collection awaited nobody

**Found by** an independent model-run test of regional depots.

**How it shows.** With a tablet away, `waiting_for` was NULL on its regional depot.

**Cause.** Only a depot that starts epochs listed the silent members.

**Fix.** Every depot lists them. That alone would have named all members behind the head office, which passed answers only to full depots. It now passes them to every depot. While the head office is out of sight, only it is named.

**Test.** `regional_depot_says_that_collection_awaits_nobody`.

**Cost.** Regional depots that reach each other only through the head office now hear all answers, as those in a mesh did.
