# LOSSES-2: a subtraction through a function set a `sum_or_set`

**How it showed.** Two nodes ran `SET qty = on_hand(1) - 5` on 100. It read 95, and nothing was listed. A variable, or a view's `INSTEAD OF` trigger, did the same.

**Cause.** An assignment that does not read its column sets it, and each plan was judged alone.

**Fix.** The session follows the column's total through calls, variables and triggers' rows, field by field (`sql/src/totals.rs`). An assignment that would set the column to something made of its total fails with `0A000`.

| Not chosen | Why |
| --- | --- |
| Refuse every function that is not immutable, as the study proposed | `SET qty = counted(id)` is a stocktake, and works. Variables and triggers would stay wrong. |
| Refuse if the client's statement has read the column anywhere | A stocktake that logs the old total reads it too. |
| Count it as an addition | Nothing shows that the total was this row's, or the present one. |
| Use the tracing of private values | It pools a record's fields and a call's arguments, so `FOR r IN SELECT qty, found ...` would taint `r.found`. |

**Tests.** `--case LOSSES-2`. The random case makes 600 programs of each seed, and demands a refusal for just those that assign the total.

**What is left.** A total that goes through the client, a table, a setting or a deferred trigger is only a value, and sets. All that a function returns beside the total counts as made of it. POINTS-4 and POINTS-5 refined the rest.
