# LEDGE-10: a total passes the guard of `sum_or_set` through `excluded`'s generated column, or through two windows

- **Found by:** an independent model-run test of the fixes for offline work beside migrations.
- **How it shows:** Two nodes each take 5 from 100 with such a statement. Neither is refused, 95 are left, and nothing is listed.
- **Cause:** The guard set unless a narrow trace found the total, and each fix had taught that trace one more step. It knew a generated column only as a name for its stored inputs, and looked through one window.
- **Fix:** The default is turned round. A way to the column gives an answer only if every step on it is understood. At a window or a generated column the trace goes on through all but aggregates, and if it reaches the column the statement fails with `0A000`. A generated column leads to its inputs in the same row, whatever those were given. The trace names every kind of step in a plan, so a new one does not compile until it says what it computes.
- **Found with it:** the same loss through an outer value in `SET (a, qty) = (SELECT ...)`, another table's generated column in `RETURNING` or in `NEW`, a function's result that another write returns (which the random case found after the fix), a trigger's change to an input of `excluded`, a field that one `BEFORE` trigger leaves to the next, and two more forms in the triggers of a referential action.
- **Not chosen:** to treat a generated column as its formula, so that `qty = free - 5` adds. A formula can choose as well as compute, and a refusal needs no second analysis.
- **Test:** `--case LEDGE-10`. One case draws 250 statements from 3 sources, up to three of 15 steps and 9 ways to write, and runs each on two nodes that are apart.
- **What stays:** An aggregate, a setting and a stored value set, as the manual says.
