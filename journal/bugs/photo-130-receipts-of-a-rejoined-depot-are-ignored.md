# PHOTO-130: a tablet ignored the receipts of a depot that had joined again

**How it showed.** A tablet heard from its depot that this was revoked, and was moved to the fleet's other depot. The first one joined again. The tablet could then never evict a photograph of its own, since that takes
a receipt from each, and offered them anew every few seconds.

**Cause.** The mark of [SYNC-110](sync-110-revoked-depot-still-counted.md) went only when the depot called or made a statement. A tablet that is connected to a full depot asks for none.

**Fix.** The mark names the depot's enrolment, and does not hold for a later one (`expelled_for` in `net/src/fleet/authority.rs`).

**Test.** The case `receipts_of_a_depot_that_has_joined_again_are_ignored`.

**How it ended.** The same still happened if the revocation was a lie, or was lost with the only depot that had it, since there is then no new enrolment. The mark was hearsay, which only its source could take back.
It is now a [signed expulsion](prom-81-shut-out-on-the-word-of-an-emptied-depot.md), which the tablet judges by its own list of members. If the signer is revoked first, it counts nowhere:
`receipts_of_a_depot_whose_revocation_was_lost_are_ignored`. Otherwise it reaches a depot and counts everywhere: `tablet_brings_a_lost_revocation_to_another_depot`. The first case now keeps a link cut
until the signer is revoked, since it would otherwise race into the second.
