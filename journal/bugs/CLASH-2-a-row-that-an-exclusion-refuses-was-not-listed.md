# CLASH-2: a merged row that an exclusion constraint refuses was not listed

- **Found by:** an independent model-run test of offline work beside migrations.
- **How it showed:** Two updates left a range that ends before it starts. Nothing was listed, and a restored dump lacked the constraint.
- **Cause:** No flaw stood for a failing index, so the dump had no label that tells a restore to expect conflicts.
- **Fix:** The flaw of [expressions that fail](../failing-expressions.md).
- **Test:** `--case CLASH-2`.
