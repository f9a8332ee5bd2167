# LEDGE-6: a forced policy under a `SECURITY DEFINER` function lists sound rows

- **Found by:** an independent model-run test of the fixes for offline work beside migrations.
- **How it shows:** A check's function runs as the owner of the table that it reads. That table has a forced policy `USING (true)`. Each merged row is listed, although the checked table's owner is the superuser.
- **Cause:** The judge makes any policy an error, and `lifts_policies` passes over only those of the checked table's owner. A definer sees the same rows for every writer.
- **Fix:** Under a definer's rights the policy applies, and is no error. 0.7.0 lists nothing. It came with the fix of GRANT-9.
- **Test:** `--case LEDGE-6`.
