# CORE-101: half a transfer was committed after a locked row had left the tablet

- **Found by:** an independent model-run test of the core.
- **How it showed:** The debit gave `UPDATE 0`, and the credit was committed.
- **Cause:** Only written rows were looked for.
- **Fix:** Locked rows are too (`departed_rows.rs`). See [the rules](../open-transactions.md).
- **Cost:** A retry, and on a node with scopes about 100 bytes for each row that an open transaction holds.
- **Test:** `cases_transactions_passed_locks.py`.
