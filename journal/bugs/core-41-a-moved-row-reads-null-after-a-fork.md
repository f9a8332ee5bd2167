# CORE-41: a moved row reads NULL after a fork

**Found by** an independent model-run test of the fixes of sync and privacy.

**How it showed.** Two depots that were cut off converted one column differently, and the loser moved a row. Its value is NULL, and listed.

**Cause.** The fix of ACCESS-3 replaces the original by a conversion that the winner does not know.

**Fix.** `trim`, a change of case, `coalesce` and `nullif(x, '')` hide nothing, so a move leaves their originals alone.

**What is left.** After a `USING` that may hide something, such as `replace`, the move destroys the original on purpose, and the winner has nothing to convert.
To show the loser's result instead would be a guess that the two formulas mean the same. It is listed.

**Tests.** `--case CORE-41`, of which one is expected to fail.

**Cost.** None.
