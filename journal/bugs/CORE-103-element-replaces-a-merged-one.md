# CORE-103: setting an element replaced a peer's, unlisted

- **Found by:** an independent model-run test of the core.
- **How it showed:** After `FOR UPDATE`, `SET marks[1] = 2` erased a merged `marks[1] = 1`.
- **Cause:** The expression reads its column, and so counted as having seen it.
- **Fix:** No expression does. See [the rules](../open-transactions.md).
- **Cost:** As for CORE-60.
- **Test:** `cases_transactions_passed_locks.py`.
