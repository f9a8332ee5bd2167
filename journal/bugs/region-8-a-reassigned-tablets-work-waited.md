# REGION-8: a reassigned tablet's work waited for the head office

**Found by** an independent model-run test of regional depots.

**How it shows.** The last tablet of a scope was reassigned while offline. Both regional depots dropped the scope, and its work then had nowhere to go but the head office.

**Cause.** Placement knew only the scopes that members have now.

**Fix.** A depot keeps a scope that nobody is given any more until each tablet that had it has handed over. Such scopes are not placed anew, since the roster has all that a tablet ever held, and old ones would come back at each reassignment.

The case then failed once. By reading, the hand-over had ended before the dead head office fell silent, so the depot gave the scope up with nobody to take it, and no longer counted for the tablet. A full depot must now answer a question first.

**Test.** `work_in_a_tablets_old_scope_waits_for_the_head_office`.

**Cost.** The copies stay until that tablet returns or is revoked.
