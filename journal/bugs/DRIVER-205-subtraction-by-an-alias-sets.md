# DRIVER-205: a subtraction through an alias merged as a set

- **Found by:** an independent model-run test of clients and ORMs.
- **How it showed:** Two nodes each ran `SET qty = old.qty - 5 FROM old` on 100. The row read 95, and nothing was listed.
- **Cause:** Only the target row's own name counted as reading the column.
- **Fix:** A value that is computed from the same column of the same table adds, under any name. A plain copy and an aggregate still set.
- **Test:** `--case DRIVER-205`.
- **Cost:** The plan does not say that the alias is the same row, so `SET qty = other.qty + 1` adds too. An alias within `SET (a, b) = (SELECT ...)` still sets.
