# CORE-203: a set was committed as an addition

- **Found by:** an independent model-run test of undo and the merge policies.
- **How it showed:** Two tablets set 100 to 60 while the column became a `sum_or_set`. It read 20.
- **Cause:** A statement noted a set only of a column that was a sum then, and the commit goes by the newest schema.
- **Fix:** It notes that for every number.
- **Test:** `--case CORE-203`.
- **Cost:** A few bytes of memory for each such row until the commit.
