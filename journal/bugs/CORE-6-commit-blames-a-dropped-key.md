# CORE-6: a commit failed with `55000` when a parent rule had been replaced

- **Found by:** an independent model-run test of the core.
- **How it showed:** The error blamed a dropped key, and no client retries that.
- **Cause:** The insert had left its location to a parent, and the new rule had none.
- **Fix:** The commit fails with `40001`.
- **Test:** `open_insert_outlives_the_end_of_its_parent_rule`.
- **Cost:** None.
