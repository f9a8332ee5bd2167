# LEDGE-5: a total cannot be set from other rows' generated column

- **Found by:** an independent model-run test of the fixes for offline work beside migrations.
- **How it shows:** `SET qty = (SELECT sum(free) FROM stock WHERE parent = 1)` fails with `0A000` if `free` is generated from `qty`. With its formula written out it sets, as the manual says of aggregates and other rows. `CASE WHEN low THEN 50 ELSE qty END` fails too, for a generated `low`.
- **Cause:** `Recipe::generated_from` counts a generated column of any row, also under an aggregate or in a condition.
- **Fix:** Generated columns are now judged [by the executor's trace](LEDGE-10-a-total-passes-the-guard-in-two-steps.md), which stops at an aggregate and looks only at the branch that a row takes. The bug came with the fix of CLASH-4.
- **Test:** `--case LEDGE-5`.
