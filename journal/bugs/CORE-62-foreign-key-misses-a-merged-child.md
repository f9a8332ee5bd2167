# CORE-62: a foreign key misses a written child that a merge has reassigned

- **Found by:** an independent model-run test of the latest fixes.
- **How it showed:** A transaction deletes the parent of a child that it can see. The orphan is listed. The fix of CORE-27 caused it.
- **Cause, as read:** Checks no longer make the index keys of partly written rows again, and the search for children is such a check.
- **Fix:** Checks and statements read [the same entries](../open-transactions.md), which are now cheap to renew.
- **Cost:** As for CORE-64.
- **Test:** `cases_transactions_merged_children.py`.
