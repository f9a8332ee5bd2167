# CLASH-14: a late row got its default from another schema's table

- **Found by:** an independent model-run test of offline work beside migrations.
- **How it showed:** A default's function read `limits`. The late row got the value of `public.limits`, for good. A custom setting gave NULL.
- **Cause:** The depot's own session had neither the migration's path nor its settings.
- **Fix:** The path is recorded, and a custom setting fails and lists the row: [what an expression meant to its author](../authors-of-expressions.md).
- **Test:** `--case CLASH-14`.
- **What is left:** Values that 0.7.0 filled in stay. The changelog says where to look.
