# TOOLS-230 to 232, and 236: a revocation was confirmed on a full disk

**Found by** an independent model-run test of TOOLS-103's fix, which caused them.

**How it showed.** Such a revocation was not in a backup (230), and ended when its depot was revoked (231). A regional depot could revoke both full ones (232), and a depot that was revoked so could still invite (236).

**Cause.** The call succeeded although the revocation was only in the file `restrictions`. Backups, the guard and the check of invites all read the roster.

**Fix.** The call fails with `53100` again, and says to repeat it. A tablet is refused all the same, and any depot with room that hears of that writes it down at once. For a depot the call does nothing.

**Tests.** `cases_security_unwritten_revocations.py`. Its cases took the call's success for granted. They now expect the refusal, and those of 230 and 236 repeat the call as the message says.

**Cost.** A call that fails has an effect, which its message names.
