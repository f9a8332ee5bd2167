# CLASH-4: two subtractions counted as one through a deferred trigger or a transition table

- **Found by:** an independent model-run test of offline work beside migrations.
- **How it showed:** Two nodes took 5 from 100 in such a trigger, and all ended with 95.
- **Cause:** What a trigger's rows are made of was asked of the running statement, which has ended when a deferred trigger fires. Transition tables were not traced at all.
- **Fix:** A postponed firing keeps that answer, and a transition table has the totals of `NEW` or `OLD`. Three more ways had the same effect and are traced too: a generated column, a window function, and the triggers of a referential action. All fail with `0A000`.
- **Test:** `--case CLASH-4`.
- **Not changed:** An aggregate sets, as the manual says, since a total over other rows is a common way to fill such a column.
