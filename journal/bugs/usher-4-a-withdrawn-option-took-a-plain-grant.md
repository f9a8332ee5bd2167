# USHER-4: the withdrawal of an option took a concurrent plain grant away

**Found by** an independent model-run test of the changes to roles.

**How it showed.** One depot ran `REVOKE GRANT OPTION FOR` a privilege that the role lacked, and the other granted it plainly. It was revoked. `ADMIN OPTION` did the same.

**Cause.** The statement recorded what was then so, which was that nothing is held.

**Fix.** It records only a [revocation](../revocations.md) of the option.

**Test.** `--case USHER-4`.

**Cost.** Nodes of 0.7.0 do not read that, and so keep a concurrent first grant's option ([WARD-3](ward-3-a-node-of-0-7-0-misses-a-wider-revoke.md)).
