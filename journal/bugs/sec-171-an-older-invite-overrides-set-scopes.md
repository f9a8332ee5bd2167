# SEC-171: an earlier invite overrode `set_scopes` on a revoked node

**How it showed.** A tablet was revoked, and an invite for scope 1 was made. `siding.set_scopes` then gave the tablet scope 2, and succeeded. The tablet joined with the invite and held scope 1.

**Cause.** A change of scopes belongs to the node's current invite, which is the revoked one. An unused invite names no node, so the call cannot find it.

**Fix.** The call fails with `22023` if it would change the scopes of a node that is shut out while any invite is unused. With the scopes that the node has, it changes none and accepts
the node's late work, as before. It then warns that a new invite decides what the node will hold.

To carry the change over to the new invite was considered. It would have to be ordered against that invite by two depots' clocks, and a fast one would then let an old change beat a newer invite.

**Tests.** `older_invite_overrides_the_scopes_of_a_revoked_node` and `unused_invite_stops_only_a_change_of_a_revoked_nodes_scopes`.

**Cost.** Such a call reads the list of invites. It is refused even if the unused invite is meant for another node, or has expired.

**What is unchanged.** A depot that has heard of neither the new invite nor its use cannot refuse. The two acts are then concurrent, and the invite wins on every node. docs/security.md states that rule.

**Second reading.** No documented procedure is blocked by an unused invite. These were run with one: `distrust`, accepting a tablet's late work with its scopes in any order, the same for a depot
by `set_all_scopes`, and changing the scopes of a name that has an old revoked key and a new good one. If all keys of a name are revoked and their scopes differ, each must be given by its key, as the error says.
The way round STRICT-32 is for a node that has joined again, which is never refused.
