# CORE-61: an upsert or a join lets a passing value commit for a row that has left the tablet

- **Found by:** an independent model-run test of the latest fixes.
- **How it showed:** The swap of CORE-26 still ends with -1 if its last step is an upsert, which also inserts a listed duplicate, or a join with the moved parent. 0.4.0 gets the upsert right.
- **Cause, as read:** The look-up of an upsert counts as a check, for which `written_row` does not fail. The join never meets the row.
- **Fix:** [Each statement looks for such rows](../open-transactions.md), whatever it reads, and the commit fails with `40001`.
- **Cost:** A retry, also where the later statements had nothing to do with the row.
- **Test:** `cases_transactions_departed_rows.py`.
