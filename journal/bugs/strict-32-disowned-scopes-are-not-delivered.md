# STRICT-32 (a limit): a disowned tablet delivers only the scopes of its new invite

**How it shows.** A depot enrols a tablet, and is lost before it has told another. Its rights lapse, or it is distrusted. The tablet joins again with an invite
for other scopes, and its work in the old ones stays on its disk. `siding.peers` says so, and `reached_depot()` is false.

**Cause.** A [disowned](../../docs/security.md) certificate gives no scope, and nothing else says that the tablet ever had those.

**Why it stays.** No fix is possible. In one history an honest depot enrolled the tablet in scope 1. In the other a thief with that depot's key, who has a tablet of scope 2, writes the same certificate and
forges rows of scope 1. The receiving depot is sent the same bytes in both, and must take the first and refuse the second. It takes the safe side: nothing is lost, and the tablet says so. An
administrator has to vouch instead: after `siding.set_scopes` with the old scopes, all is delivered.
No time or witness on the certificate can help. The thief has the key that dates it, and no node in good standing saw the honest one either.

**A second reading** agreed. The only other source of trust is the new invite, and that is an administrator's word too: one that names the old scope already delivers it.

**Test.** `disowned_tablet_delivers_an_old_scope_once_it_is_given_it` demands the wait, a false `reached_depot()` and the way out. It replaces a case that demanded delivery with no administrator.
