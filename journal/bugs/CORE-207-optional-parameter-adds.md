# CORE-207: `SET qty = coalesce($1, qty)` added to a `sum_or_set`

- **Found by:** an independent model-run test of undo and the merge policies.
- **How it showed:** Two nodes counted 60 of 100, and the row read 20.
- **Cause:** An assignment counted as an addition if its text named the column.
- **Fix:** A `coalesce` or a `CASE` is judged by the branch that it takes for the row, if it gets there without reading the column.
- **Test:** `--case CORE-207`, and `--case DRIVER-206` for the `CASE` of Django's `bulk_update`.
- **Cost:** Those conditions are evaluated twice. One with a volatile function or a subquery is not, and still adds.
