# CLASH-5: a row that breaks a `citext` check for both writers was not listed

- **Found by:** an independent model-run test of offline work beside migrations.
- **How it showed:** The extension's schema was on the clients' path and not on the database's. `'ann'` and `'Ann'` merged under `a <> b`, unlisted.
- **Cause:** The judge assumed that any writer might have lacked that schema, since only a writer that differed from the database said so in the row.
- **Fix:** A writer also says so if it differs from the check's author: [what an expression meant to its author](../authors-of-expressions.md).
- **Test:** `--case CLASH-5`.
- **What is left:** A check that an earlier release or a restore created has no author's path, and is judged as before.
