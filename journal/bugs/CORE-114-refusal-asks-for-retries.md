# CORE-114: a tablet was told to retry what it may never do

- **Found by:** an independent model-run test of the core.
- **How it showed:** It replaced a parent that had no scope by one that had, and got `40001` every time.
- **Cause:** The children were sent to the heir without the check that an `UPDATE` of their key makes. The commit took that for a race.
- **Fix:** They get the same check, so a tablet is refused with `42501`.
- **Cost:** None.
- **Test:** `cases_transactions_replaced_open_rows.py`.
