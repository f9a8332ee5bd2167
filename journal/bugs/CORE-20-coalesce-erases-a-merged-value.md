# CORE-20: `COALESCE`, `CASE` or a trigger erased a value that had merged into a written row

- **Found by:** an independent model-run test of LEDGER-1's fix, which caused it.
- **How it showed:** `SET qty = COALESCE(90, qty)` cancelled a peer's -20, and listed nothing.
- **Cause:** Only columns that `SET` assigned without mentioning them were guarded.
- **Fix:** The rule is turned round: each changed column is guarded, unless `SET` computes it from its old value.
- **Test:** The first cases of `cases_transactions_overwrites.py`.
- **Cost:** A trigger's change of such a sum also fails with `40001`.
- **Left open, reasoned:** a trigger that replaces a column which `SET` has computed from itself, and a function that is given the old value and ignores it.
