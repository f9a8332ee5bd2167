# SHUNT-13: a wipe misses a tablet that has joined again at a depot out of reach

**Found by** an independent model-run test of the fixes to revocation and invites.

**How it showed.** A revoked tablet joined again at a depot that was cut off. The office then called `revoke(wipe => true)`, which succeeded. Once the depots had met, the tablet was refused, and kept and showed all its rows. 0.7.0 does not wipe it either.

**Cause.** An order names one invite, and `order_wipe` signs one for each enrolment on record. `revoke_barred_invites` revokes the one that turns up later, and adds no order for it.

**Open.** The fix of TRACE-8 leaves it. To carry the order over would also erase a tablet that an operator has just invited in order to save its work. A second `revoke` wipes it.

**Tests.** `wipe_reaches_a_tablet_that_has_joined_again_at_a_depot_out_of_reach`, and the control `wipe_reaches_a_tablet_that_is_known_to_have_joined_again`.
