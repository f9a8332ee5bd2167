# TOOLS-125: a refused invite prolongs a wait

**Found by** an independent model-run test of the fixes for restored nodes.

**How it shows.** A restored tablet whose new invite is revoked too says that it waits for its depot, until it is told to go on.

**Cause,** by reading. TOOLS-100's fix judges the invite only at the start.

**Fix.** The wait ends once a depot has signed a refusal of the new invite too.

**Test.** `restored_tablet_waits_on_after_its_second_invite_is_refused`.

**Cost.** None known.
