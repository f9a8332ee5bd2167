# CORE-208: the history lacked a late addition to a deleted row

- **Found by:** an independent model-run test of undo and the merge policies.
- **How it showed:** Neither the addition nor its dismissal had an entry.
- **Cause:** The history records sums as totals, and a deleted row has none.
- **Fix:** It records the tally, and shows it with `_added`, as `siding.conflicts` does.
- **Test:** `--case CORE-208`.
- **Cost:** Those entries.
