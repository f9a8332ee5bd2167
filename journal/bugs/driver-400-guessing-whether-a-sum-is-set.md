# DRIVER-400, 401 and CORE-400 to 402: guessing whether a sum is set

**Found by** independent model-run tests of SQL and of the core.

| Bug | How it showed | Cause |
| --- | --- | --- |
| DRIVER-400, CORE-402 | Two counts of 60 by `coalesce((SELECT ...), qty)` gave 20. | A choice by a subquery or a volatile function was not followed, and so counted as reading the column. |
| DRIVER-401, CORE-400 | One of two subtractions vanished, if they came through `excluded` or a scalar subquery chose their row. | An alias that was not shown to be the row was taken for another. |
| CORE-401 | Another row's value was added. | A partial unique index passed for a key. |

**Fix.** An alias is the row only if a whole unique key or the row's id joins them, which an upsert's conflict does too. What is computed from any other alias is refused with `0A000`.
The guess "joined by some columns, and chosen by nothing else" is gone. A choice is followed through subqueries, and inside calls such as `greatest`.
One that a volatile function makes is known if only one branch can change the value, and is refused if it chooses between adding and setting. So is one inside a subquery or `jsonb_populate_record`.

**What failed.** The first try extended the guess to joins by formulas. It was dropped when CORE-400 and 401 showed errors in both directions.

**Tests.** The cases of these numbers and of DRIVER-205. Those that expected another row's value to set, or a join by columns that are no key to add, now expect `0A000`. A model that had not written the change agreed.

**Cost.** `SET qty = other.qty + 1` set in 0.4.0, and now fails. A subquery in a choice is asked again, but remembers its last result.
