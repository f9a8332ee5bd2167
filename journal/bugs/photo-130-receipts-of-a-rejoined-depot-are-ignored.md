# PHOTO-130: a tablet ignored the receipts of a depot that had joined again (partly open)

**How it showed.** A tablet heard from its depot that this was revoked, and was moved to the fleet's other depot. The first one joined again. The tablet could then never evict a photograph of its own, since that takes
a receipt from each, and offered them anew every few seconds.

**Cause.** The mark of [SYNC-110](sync-110-revoked-depot-still-counted.md) went only when the depot called or made a statement. A tablet that is connected to a full depot asks for none.

**Fix.** The mark names the depot's enrolment, and does not hold for a later one (`is_dismissed` in `net/src/fleet/authority.rs`).

**Test.** The case `receipts_of_a_depot_that_has_joined_again_are_ignored`.

**Cost, and what is left.** The local record has 8 more bytes for each such depot. If a stolen depot has merely told another that it is revoked, there is no new enrolment, and a tablet that heard of it meanwhile must meet that one again.

No thief is needed: the same happens if the revocation is lost with the only depot that had it. `receipts_of_a_depot_whose_revocation_was_lost_are_ignored` is expected to fail, and the tablet evicts again once
it has met that depot. No fix was tried. The receipts are ignored, so nothing is lost.
