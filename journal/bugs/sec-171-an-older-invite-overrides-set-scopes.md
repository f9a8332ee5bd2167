# SEC-171: an earlier invite overrides `set_scopes` on a revoked node (open)

**How it shows.** A tablet is revoked, and an invite for scope 1 is made. `siding.set_scopes` then gives the tablet scope 2, and succeeds. The tablet joins with the invite and holds scope 1, as `siding.nodes` shows.

**Cause.** A change of scopes belongs to the node's current invite, which is the revoked one. An unused invite names no node, so the call cannot find it.

**Not fixed.** No fix was tried, because both short ones are wrong. The call cannot be refused, since it is how a revoked node's late work is accepted. For the same reason it cannot carry over to the new invite:
a call that only accepts old work would give the node its old scopes back. A fix needs separate calls for the two meanings. Until then, call `siding.set_scopes` after the node has joined.

**Test.** `older_invite_overrides_the_scopes_of_a_revoked_node`, which is expected to fail.
