# CORE-64: a loop of updates in one transaction is quadratic beside a trickle of merges

- **Found by:** an independent model-run test of the latest fixes.
- **How it showed:** 30,000 one-row updates of part of a unique key had not ended after 20 s. 0.4.0 takes 1.3 s.
- **Cause, as read:** Each statement that follows a merge makes the keys of all partly written rows again. Once that outlasts the gap between merges, every statement does.
- **Fix:** The store says [which rows merges have changed](../open-transactions.md), and only those are read again. The loop takes 1.7 s with either key.
- **Cost:** At most 4 MB on each node, and as much for a change that is being written.
- **Changed case:** It depended on a time limit. It now counts the keys that a statement reads after one merge.
- **Test:** `cases_transactions_row_by_row.py`.
