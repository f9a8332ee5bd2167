# PHOTO-111: a new keeper's receipt was lost, and `reached_depot()` stayed false

**How it showed.** A tablet behind a regional depot got a receipt from a keeper whose enrolment it had yet to apply. The keeper had the photograph, and the tablet went on saying that no depot had it for as long as its connection lasted.

**Cause.** The tablet rightly ignored the receipt. But the nodes on the way had forgotten the offer that it settled, and an offer is made once on each link.

**Fix.** A node that has ignored a receipt makes its offers again at its next review, and passes on again those of its peers (`has_ignored_receipt` in `sync/src/blobs.rs`).

**Test.** The case `receipt_of_a_new_keeper_is_lost_behind_a_hub`.

**Cost.** While such receipts come, the offers are repeated every five seconds. No format changed.
