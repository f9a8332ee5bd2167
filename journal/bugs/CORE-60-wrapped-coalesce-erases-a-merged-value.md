# CORE-60: a function around `COALESCE` erases a value that has merged into a written row

- **Found by:** an independent model-run test of the latest fixes.
- **How it showed:** `SET qty = greatest(0, coalesce(90, qty))` cancels a merged -20, and `trim(coalesce($1, note))` replaces a merged note. Nothing is listed. 0.4.0 is right.
- **Cause, as read:** `computes_from` counts any call that mentions the column as computed from it, whichever arm ran.
- **Fix:** None yet.
- **Test:** `cases_transactions_optional_values.py`.
