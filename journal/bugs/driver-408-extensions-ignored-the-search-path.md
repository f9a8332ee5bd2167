# DRIVER-408: extensions ignored the search path

**Found by** an independent model-run test of SQL.

**How it showed.** `unaccent` of an extension in another schema took the calls of the application's own `public.unaccent`.

**Cause.** An extension's functions are compiled in, and were found as if in `pg_catalog`.

**Fix.** They rank by their schema's place on the path, and last if it is not there. `CREATE EXTENSION` fails with `42723` beside a function that it would hide.

**Tests.** `--case DRIVER-408`.

**Cost.** Not measured.

**What is left.** `citext` compares without case although its schema is off the path, where PostgreSQL falls back on the operators of `text`. `citext_that_is_off_the_path_compares_as_text` is expected to fail.
No fix was tried: a value carries its way of comparing, and a restore [relies on that](driver-2-a-dump-made-citext-case-sensitive.md).
