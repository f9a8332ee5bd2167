# USHER-1: a seeded tablet refused the fleet's logins

**Found by** an independent model-run test of the changes to roles.

**How it showed.** It refused the right password for as long as its depot was written to, and for a moment after `wait_for_sync()` in an idle fleet. No release had it.

**Cause.** The fix of [GRANT-13](grant-13-a-seed-had-a-verifier.md) left the verifiers to the audit, which needs equal heads.

**Fix.** That fix is undone.

**Test.** `--case USHER-1`.
