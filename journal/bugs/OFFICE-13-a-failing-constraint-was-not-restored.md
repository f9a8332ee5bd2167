# OFFICE-13: a restore lost a constraint whose expression fails for a merged row

- **Found by:** an independent model-run test of dumps and restores.
- **How it showed:** As [CLASH-2](CLASH-2-a-row-that-an-exclusion-refuses-was-not-listed.md), and also for a unique index on an expression.
- **Cause:** The same.
- **Fix:** The same: [expressions that fail](../failing-expressions.md).
- **Test:** `--case OFFICE-13`.
