# CORE-41: a moved row reads NULL after a fork

**Found by** an independent model-run test of the fixes of sync and privacy.

**How it showed.** Two depots that were cut off converted one column differently, and the loser moved a row. Its value is NULL, and listed.

**Cause.** The fix of ACCESS-3 replaces the original by a conversion that the winner does not know.

**Fix.** `trim`, a change of case, `coalesce` and `nullif(x, '')` hide nothing, so a move leaves their originals alone.

**Second fix.** A move replaces only a value that the `USING` really masks. And if both sides ran one expression and differ only in the type that they cast it to, the loser's result is cast to the winner's type.

**What has no fix.** If the formulas differ and the loser's has masked the value, the original is gone on purpose, and the winner has nothing to convert.
To show the loser's result would be a guess that the two mean the same. It is listed.

**Tests.** `--case CORE-41`.

**Cost.** A move evaluates the `USING` again.

**The rest, reproduced.** `value_that_the_loser_of_a_fork_has_masked_takes_the_winners_formula` is expected to fail.
