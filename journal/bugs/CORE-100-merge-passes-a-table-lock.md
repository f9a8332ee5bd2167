# CORE-100: a write under `LOCK TABLE` erased a peer's value or addition

- **Found by:** an independent model-run test of the core.
- **How it showed:** A client locked a table and read 100. A peer took 5, another local session committed, and the client wrote 95. The total was 95, and nothing was listed.
- **Cause:** The other session's commit brings the transaction up to date, and updates knew only the locks of rows.
- **Fix:** A table's lock counts as one of each row, from when the table is first read. That of DDL counts only if the transaction has queried the table. See [the rules](../open-transactions.md).
- **Cost:** As for a locked row: more entries, or a retry. Such an update reads its row once more, which was not measured.
- **Test:** `cases_transactions_passed_locks.py`.
