# CORE-60: a function around `COALESCE` erases a value that has merged into a written row

- **Found by:** an independent model-run test of the latest fixes.
- **How it showed:** `SET qty = greatest(0, coalesce(90, qty))` cancels a merged -20, and `trim(coalesce($1, note))` replaces a merged note. Nothing is listed. 0.4.0 is right.
- **Cause, as read:** `computes_from` counts any call that mentions the column as computed from it, whichever arm ran.
- **Fix:** A value counts as derived only if every arm reads the column. The rest are listed, or fail with `40001` for a sum.
- **Cost:** A few more of those, where a merge has landed in a locked row.
- **What is left:** A function that takes the old value and ignores it, such as `jsonb_populate_record`. That has no case.
- **Test:** `cases_transactions_optional_values.py`.
