# CORE-41: a moved row reads NULL after a fork

**Found by** an independent model-run test of the fixes of sync and privacy.

**How it showed.** Two depots that were cut off converted one column differently, and the loser moved a row. Its value is NULL, and listed.

**Cause.** The fix of ACCESS-3 replaces the original by a conversion that the winner does not know.

**Fix.** None yet. Undoing that fix would bring back a leak in plain use, while this takes a fork and is listed.

**Tests.** `--case CORE-41`, which is expected to fail.

**Cost.** None.
