# CORE-102: an assigned total that equalled the merged one was dropped

- **Found by:** an independent model-run test of the core.
- **How it showed:** Two nodes each took 5 from 100, one by `CASE ... THEN 95 ELSE qty END` under a lock. The total was 95.
- **Cause:** The column counted as neither changed nor repeated.
- **Fix:** Any assignment of such a sum that is no plain addition fails with `40001`. See [the rules](../open-transactions.md).
- **Cost:** A retry.
- **Test:** `cases_transactions_passed_locks.py`.
