# TOOLS-103: a depot with a full disk takes no revocation

**Found by** an independent model-run test of the operator's tools.

**How it shows.** It goes on sending rows to a tablet that another depot has revoked, and its own `siding.revoke` gives `53100`.

**Cause,** not proved. A node with no room takes nothing from its peers, and still delivers.

**Open.** No fix has been tried. `depot_with_a_full_disk_serves_a_revoked_tablet` is expected to fail.
