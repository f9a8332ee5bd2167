# CORE-234: a restored row's second delete was not listed

- **Found by:** an independent model-run test of the fixes of undo and sums.
- **How it showed:** After one entry was dismissed, a crew's delete was neither applied nor listed. An entry also vanished when its row went through another undo (CORE-235).
- **Cause:** The record and its dismissal were named by the row's new id.
- **Fix:** Each delete has its own record and dismissal, and the entry follows the old id to the row's present one.
- **Test:** `--case CORE-234`.
- **Cost:** A row can have several such entries.
