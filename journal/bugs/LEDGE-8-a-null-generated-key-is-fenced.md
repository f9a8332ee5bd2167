# LEDGE-8: a late child whose generated key is NULL is listed after its parents' keys are converted

- **Found by:** an independent model-run test of the fixes for offline work beside migrations.
- **How it shows:** A foreign key is generated from a `jsonb` body, and the parent's key is converted with a `USING`. Each late write of a body is listed as `schema`, also where the row names no parent.
- **Cause:** `fence_children` fences the inputs of the key. The fence then looks at the body, which is not NULL, and not at the key.
- **Fix:** A late write that has missed only such fences is not listed if every key that is generated from it is NULL. The bug came with the fix of CELL-2.
- **What is left:** A key with several inputs is still listed. Its entry would depend on columns that the late write did not touch, which deriving takes to leave a row's flaws as they are.
- **Test:** `--case LEDGE-8`.
