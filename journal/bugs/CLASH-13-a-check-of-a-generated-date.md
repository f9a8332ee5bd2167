# CLASH-13: sound rows were listed under a check of a generated date

- **Found by:** an independent model-run test of offline work beside migrations.
- **How it showed:** `CHECK (seen_on <= current_date)` listed each row from two days after its creation on.
- **Cause:** With no cell to date the write, the check was judged at the time of its creation.
- **Fix:** As for CLASH-12: [values without cells](../values-without-cells.md).
- **Test:** `--case CLASH-13`.
