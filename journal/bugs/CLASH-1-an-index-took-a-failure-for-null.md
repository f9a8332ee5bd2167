# CLASH-1: an index took a failing expression for NULL

- **Found by:** an independent model-run test of offline work beside migrations.
- **How it showed:** Under an index on `(gauge::int)`, a late `'1441 wide'` matched `gauge::int IS NULL`, and a `DELETE` with that condition removed it.
- **Cause:** A merge cannot fail, so the key had NULL, and the scan trusted the key.
- **Fix:** The row is listed and marked, and a query that depends on the failing part fails: [expressions that fail](../failing-expressions.md).
- **Test:** `--case CLASH-1`.
