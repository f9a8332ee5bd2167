# CORE-204: undo was silently inexact after a column was replaced by its copy

- **Found by:** an independent model-run test of undo and the merge policies.
- **How it showed:** After `ADD`, `UPDATE`, `DROP` and `RENAME`, a deleted row came back with NULL, and an updated one kept its wrong value.
- **Cause:** Undo ignored the values of dropped columns.
- **Fix:** That is a reason to refuse, if the table has a newer column. A mass delete warns.
- **What failed:** The first fix went by clocks, and missed a column that was added before the transaction and filled after it.
- **Test:** `--case CORE-204`.
- **Cost:** It also refuses if the newer column is no copy. A copy into an older column is an ordinary later write, and stays.
