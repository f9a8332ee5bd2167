# WARDEN-5: a stored literal ran code as whoever looked at the schema

Found by an independent model-run check of [roles](../roles.md), before their release.

**How it showed.** A login put the literal `'{a}'::word[]` in a view or a default, where the domain `word` has a check that calls its function. That ran as a superuser who renamed some other table, or who read `information_schema.columns` or `pg_depend`, and its writes were committed.

**Cause.** Stored SQL is text, so its literals are read again whenever it is bound, and reading an array checks its elements. PostgreSQL reads them once.

**Fix.** Such a literal is bound as a cast from text, and so is read only when the statement runs.

**Tests.** `stored_literal_runs_no_code_as_whoever_looks_at_the_schema`.
