# STORE-170: a loss stayed listed after two depots had mended each other

This came with the fix of [STORE-15](store-13-two-damaged-nodes.md).

**How it showed.** Two depots were damaged at once, and the one that offered its trial salvage had lost a record of its log. Both got every row back, but an `incomplete` entry
with no rows and no count stayed until `siding.dismiss`.

**Cause.** The trial had lost heads, so it listed a loss of unknown rows. That entry is a commit like any other, and reached both depots with the copy.

**Fix.** A trial lists nothing for its lost heads (`LostHeads` in `store/src/repair/salvage.rs`). The same damaged database is salvaged again once the other depot has supplied a copy. That salvage compares the copy
with `rows/OWN-HEADS`, and lists what the other depot never got. What the trial has lost behind its readable heads is listed as before.

**Tests.** `loss_stays_listed_after_two_depots_have_mended_each_other`. In its control, `commit_that_neither_depot_can_read_is_listed_after_they_have_mended_each_other`, the lost record has an unsynced commit.

**Cost.** Such a loss is listed a moment later, by the second salvage. If the depot that made the offer is gone for good before that, it is not listed, like the unsynced writes of any depot that is gone.

**Second reading (5f7b271f).** The case checks what it did, and both passed 10 of 10 runs on a busy machine. But in the control a later record has the head of the lost commit, so the trial lists that itself.
`commit_that_is_lost_with_its_head_is_listed_after_two_depots_have_mended_each_other` leaves it to the second salvage. By hand, the loss was also listed if the record was the log's last, and if `rows/OWN-HEADS` was gone.

**The cost, tried once.** In the steps of that last case, the depot that made the offer was killed before its second salvage. The other still listed the loss. A second form, with the lost record as the log's last, led to no offer and so showed nothing.

**That cost was already gone in 0.6.0.** A trial [became a salvage like any other](../listed-losses.md), so its list is in the very copy that it offers. Tests now lose either depot once the offer is taken:
`lost_commit_is_listed_although_the_depot_that_made_the_offer_is_gone` and its twin on real nodes, and `a_loss_is_listed_whichever_of_two_mending_depots_is_gone` in the store.
That one draws the commits and the damage from a seed, the end of the log among them. None found an unlisted loss, and no code changed.
