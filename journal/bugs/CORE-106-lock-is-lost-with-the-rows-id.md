# CORE-106: `FOR UPDATE` stopped holding when its row got a new id

- **Found by:** an independent model-run test of the core.
- **How it showed:** A depot gave a locked row its first scope. A second session then updated it without waiting, and the first overwrote that.
- **Cause:** Locks go by ids, and the commit checked only the rows that it wrote under the old one.
- **Fix:** A commit that writes fails with `40001` if a row of the global scope that it has locked has a successor.
- **Second fix:** That goes for the lock that a foreign key takes too. Another session could delete the parent, and leave an orphan.
- **Cost:** A retry. On a node that has had closed rows, the commit reads each such row once more, which was not measured.
- **Test:** `cases_transactions_locks_of_closed_rows.py`.
