# GRANT-9: a forced policy on a lookup table left a broken check unlisted

- **Found by:** an independent model-run test of roles.
- **How it showed:** The merged row had 16 under a limit of 10, and no entry.
- **Cause:** The judge reads as the table's owner, who saw no row of the lookup table, so the check was NULL.
- **Fix:** The owner's own tables are read whole, and any other policy fails the check: [what an expression meant to its author](../authors-of-expressions.md).
- **Test:** `--case GRANT-9`.
