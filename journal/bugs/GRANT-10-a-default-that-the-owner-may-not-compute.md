# GRANT-10: a late row got NULL for a default that its table's owner may not compute

- **Found by:** an independent model-run test of roles.
- **How it showed:** The superuser added `DEFAULT nextval('refs')` to another role's table. The late row was listed, with NULL.
- **Cause:** Every late default ran as the owner.
- **Fix:** One that runs no user's code runs as its author: [what an expression meant to its author](../authors-of-expressions.md).
- **Test:** `--case GRANT-10`.
