# CORE-65: a `sum_or_set` counts an addition twice that has merged into a locked row

- **Found by:** an independent model-run test of the latest fixes.
- **How it showed:** A merge takes 20 from 100, and a trigger then takes 5. `RETURNING` says 75 and the table has 55. Nothing is listed. The fix of CORE-20 caused it.
- **Cause, as read:** `version_to_update` measures the change from the total at the lock, although the trigger has read the merged one.
- **Fix:** It fails with `40001`, as for `sum`.
- **Cost:** The client must retry.
- **Test:** `cases_policies_triggered_additions.py`.
