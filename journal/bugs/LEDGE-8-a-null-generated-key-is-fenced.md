# LEDGE-8: a late child whose generated key is NULL is listed after its parents' keys are converted

- **Found by:** an independent model-run test of the fixes for offline work beside migrations.
- **How it shows:** A foreign key is generated from a `jsonb` body, and the parent's key is converted with a `USING`. Each late write of a body is listed as `schema`, also where the row names no parent.
- **Cause:** `fence_children` fences the inputs of the key. The fence then looks at the body, which is not NULL, and not at the key.
- **Open.** 0.7.0 lists nothing. It came with the fix of CELL-2.
- **Test:** `--case LEDGE-8`, which is expected to fail.
