# DRIVER-430 to 433, 440 and 441: what the rule of sums missed

**Found by** an independent model-run test of [DRIVER-400's fix](driver-400-guessing-whether-a-sum-is-set.md), which caused 430, 431, 441 and a part of 432.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 430 | `o.qty - NEW.n` was refused. | Any field hid its sources. | A parameter's field has none. |
| 431 | A count in an upsert's `coalesce` was added. | The trace went through all branches. | A choice that cannot be followed is refused. |
| 432 | Another row's value was added. | All readers of a `WITH` query passed for one row. | Only the value's own reader does, unless the query has `LIMIT 1`. A recursion is refused. |
| 433 | `coalesce(counted(id), qty, 0)` added a count. | A test that was never reached counted as reading the column. | Only the first test that cannot be repeated counts. |
| 440 | A subtraction through another write's `RETURNING` vanished. | The trace ended there. | It goes on, so the statement is refused. |

**Tests.** Each has cases under its number.

**Cost.** More statements fail with `0A000`.

**What is left.** DRIVER-441: an upsert of several rows of `VALUES`, each of which subtracts from a subquery by its key, is refused. The rule does not know which row is being written. No fix was tried, and it has an expected failure.
