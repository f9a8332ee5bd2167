# STRICT-32 (open): a disowned tablet delivers only the scopes of its new invite

**How it shows.** A depot enrols a tablet, and is lost before it has told another. Its rights lapse, or it is distrusted. The tablet joins again with an invite
for other scopes, and its work in the old ones stays on its disk. `siding.peers` says so, and `reached_depot()` is false.

**Cause.** A [disowned](../../docs/security.md) certificate gives no scope, and nothing else says that the tablet ever had those.

**Why it is open.** A thief with the depot's key can write such a certificate for any scope, so a depot that went by it would take forged work. An
administrator has to vouch instead: after `siding.set_scopes` with the old scopes, all is delivered.

**Test.** The case `disowned_tablet_delivers_a_scope_that_its_new_invite_lacks`, which is expected to fail.
