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

**A limit.** An attempt to refute this got halfway. The original is not gone: the winning depot has it until the two meet, and it now [puts it back](../rounding-casts.md) after a mere cast. After a `USING` it must not. Take two forks with the same
statements, in which the loser removes a part of a value and then moves the row. In one the part is a unit, and should come back. In the other it is the rest of a card number, and to put it back sends it to the scope from which it was kept (ACCESS-3).
Only the second mistake cannot be undone. `value_that_the_loser_of_a_fork_has_masked_is_listed_as_it_was_masked` shows what happens: NULL, an entry, and the original in both histories.
