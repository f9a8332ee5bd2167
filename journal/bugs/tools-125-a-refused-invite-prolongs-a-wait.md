# TOOLS-125: a refused invite prolongs a wait

**Found by** an independent model-run test of the fixes for restored nodes.

**How it shows.** A restored tablet whose new invite is revoked too says that it waits for its depot, until it is told to go on.

**Cause,** by reading. TOOLS-100's fix judges the invite only at the start.

**Open.** No fix has been tried. `restored_tablet_waits_on_after_its_second_invite_is_refused` is expected to fail.
