# CORE-25: a cascade destroyed a child that had passed the lock of its parent's table

- **Found by:** an independent model-run test of CORE-1's fix.
- **How it showed:** A client ran `LOCK visits` or updated the parent, counted no children, and deleted it. A tablet's child that had merged in between was in no table and no list.
- **Cause:** Only `FOR UPDATE` and its kin counted as a lock of a parent.
- **Fix:** So does a table lock that keeps writers out, and the row lock of an `UPDATE`.
- **Test:** `cases_transactions_parent_locks.py`.
- **Cost:** As for CORE-1, it goes by tables, so a late write under another parent is listed too if the transaction deletes it.
- **A wrong guess:** An `UPDATE` of the parent's key was thought not to be covered. Every `UPDATE` first takes the weaker lock, and its case passes.
