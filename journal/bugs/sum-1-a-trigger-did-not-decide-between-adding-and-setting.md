# SUM-1: a trigger did not decide between adding and setting

**How it showed.** Two nodes ran `SET qty = 5` under a `BEFORE` trigger with `NEW.qty := OLD.qty - NEW.qty`, and 100 became 95. Under `NEW.qty := 60` and an update of another column, it became 20.

**Cause.** The statement was judged before its triggers ran.

**Fix.** The interpreter follows the row's own total through the trigger's variables (`totals/own_total.rs`), and judges a `CASE` or `coalesce` by the statement's own code. The last assignment decides.
If it cannot tell, a value that the trigger left alone keeps its verdict, and any other is refused.

**Not chosen.** To refuse every trigger that changes such a column would end the commonest use, a trigger that books a movement. The tracing that refuses carried totals
could not serve, since it takes `coalesce(NEW.counted, OLD.qty)` for made of the total whichever branch is taken.

**Tests.** `--case SUM-1`: 25 forms, and random chains of triggers against a model.

**Upserts.** A `BEFORE INSERT` trigger can put a total in `excluded`, or replace one that the statement had put there. It has no own row, so nothing says whose total it has read.
If the assignment takes such a changed value and does not read the row's column itself, the statement is refused.
