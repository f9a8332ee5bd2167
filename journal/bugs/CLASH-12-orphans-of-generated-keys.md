# CLASH-12: an orphan under a `NOT VALID` key was not listed if its key had no cell

- **Found by:** an independent model-run test of offline work beside migrations.
- **How it showed:** The key was generated, or an added column's default.
- **Cause:** Whether the key binds a row went by the time of the key's cell.
- **Fix:** It goes by the cells that the value is made of, or by the insert: [values without cells](../values-without-cells.md).
- **Test:** `--case CLASH-12`.
