# CORE-60: a function around `COALESCE` erases a value that has merged into a written row

- **Found by:** an independent model-run test of the latest fixes.
- **How it showed:** `SET qty = greatest(0, coalesce(90, qty))` cancels a merged -20, and `trim(coalesce($1, note))` replaces a merged note. Nothing is listed. 0.4.0 is right.
- **Cause, as read:** `computes_from` counts any call that mentions the column as computed from it, whichever arm ran.
- **First fix:** A value counted as derived only if every arm read the column. That left a function that takes the old value and ignores it, such as `jsonb_populate_record`, and a trigger.
- **Fix:** [No expression counts as having seen the value](../open-transactions.md). A sum may only be added to.
- **Cost:** Where a merge has landed in a locked row, `note = note || '!'` lists a value that it has kept, and `qty = greatest(0, qty - 5)` must be retried.
- **Test:** `cases_transactions_optional_values.py`.
