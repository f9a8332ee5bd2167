# SHUNT-13: a wipe misses a tablet that has joined again at a depot out of reach

**Found by** an independent model-run test of the fixes to revocation and invites.

**How it showed.** A revoked tablet joined again at a depot that was cut off. The office then called `revoke(wipe => true)`, which succeeded. Once the depots had met, the tablet was refused, and kept and showed all its rows. 0.7.0 does not wipe it either.

**Cause.** An order names one invite, and `order_wipe` signs one for each enrolment on record. `revoke_barred_invites` revokes the one that turns up later, and adds no order for it.

**Fix.** The depot that gave the order repeats it for each invite that the same call has barred (`unwiped_invites` in `members/src/barring.rs`). No other depot does, or a thief's order could outlive the revocation of its signer. A later `revoke` with no wipe sets a new bar, and so carries no earlier order over.

We had feared for a tablet that an operator has just invited in order to save its work. But an invite from after the order is not barred, and with one from before it the same call erases the tablet if the depots are connected.

**Tests.** `wipe_reaches_a_tablet_that_has_joined_again_at_a_depot_out_of_reach`, `revocation_with_no_wipe_erases_no_tablet_that_has_joined_again_out_of_reach`, and the control `wipe_reaches_a_tablet_that_is_known_to_have_joined_again`.
