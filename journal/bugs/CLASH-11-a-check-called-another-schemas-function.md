# CLASH-11: a check was judged by another schema's function

- **Found by:** an independent model-run test of offline work beside migrations.
- **How it showed:** Three schemas each had a `most()`. Broken rows were not listed, and sound ones were.
- **Cause:** The judge searched the database's path, and then the schemas by name.
- **Fix:** It searches the author's path first: [what an expression meant to its author](../authors-of-expressions.md).
- **Test:** `--case CLASH-11`.
