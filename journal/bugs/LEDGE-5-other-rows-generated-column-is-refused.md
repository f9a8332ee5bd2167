# LEDGE-5: a total cannot be set from other rows' generated column

- **Found by:** an independent model-run test of the fixes for offline work beside migrations.
- **How it shows:** `SET qty = (SELECT sum(free) FROM stock WHERE parent = 1)` fails with `0A000` if `free` is generated from `qty`. With its formula written out it sets, as the manual says of aggregates and other rows. `CASE WHEN low THEN 50 ELSE qty END` fails too, for a generated `low`.
- **Cause:** `Recipe::generated_from` counts a generated column of any row, also under an aggregate or in a condition.
- **Open.** 0.7.0 accepts both. It came with the fix of CLASH-4.
- **Test:** `--case LEDGE-5`, which is expected to fail.
