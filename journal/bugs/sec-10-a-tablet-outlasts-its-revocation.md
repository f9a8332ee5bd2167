# SEC-10: a tablet that joined through a mate outlasted its revocation

**How it showed.** The thief renamed it, passed the invite to a second key and gave the old name to a decoy. `revoke` succeeded and took no key.

**Cause.** The holder of an invite was spared if a depot had vouched for it before the key that was named, whatever other keys had used the invite.
`distrust` too reached only the keys of the name.

**Fix.** The holder is spared only if depots have vouched for every key of the invite, and for the holder first. If that leaves nothing to revoke, the
call fails and says why. Distrust of a revoked node covers every key of its invite.

**Tests.** `a_tablet_that_joined_through_a_mate_does_not_outlast_its_revocation` and `a_second_key_is_distrusted_with_the_first`.

**Cost, and what is left.** An invite's row can have a new statement, `distrusted`.
