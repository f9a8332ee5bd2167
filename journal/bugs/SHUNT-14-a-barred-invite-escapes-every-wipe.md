# SHUNT-14: a tablet that was tried with a barred invite cannot be wiped

**Found by** an independent model-run test of the fixes to revocation and invites.

**How it showed.** A revoked tablet turned up, and was started with a spare invite from before the revocation. It was refused, as it should be. A later `revoke(wipe => true)` succeeded, but the tablet called the depot, was refused, and kept and showed all its rows. It takes no fault. 0.7.0 lets it in, and then wipes it.

**Cause.** The tablet now shows the certificate of the spare invite. A refused enrolment is never recorded, so no order names that invite (`WipeOrder::names`), and the tablet obeys only an order for its present enrolment.

**Fix.** It came with the fix of TRACE-8. A depot that refuses an enrolment only for a bar now writes it down as revoked, so a later order names it. That uses the invite up. By reading, a tablet that is tried with an expired or used invite has always escaped a wipe, and still does.

**Tests.** `wipe_reaches_a_tablet_that_was_refused_with_a_spare_invite`, and the control `wipe_reaches_a_tablet_that_was_let_in_with_a_new_invite`.
