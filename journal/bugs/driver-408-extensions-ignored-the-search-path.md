# DRIVER-408: extensions ignored the search path

**Found by** an independent model-run test of SQL.

**How it showed.** `unaccent` of an extension in another schema took the calls of the application's own `public.unaccent`.

**Cause.** An extension's functions are compiled in, and were found as if in `pg_catalog`.

**Fix.** They rank by their schema's place on the path, and last if it is not there. `CREATE EXTENSION` fails with `42723` beside a function that it would hide.

**Tests.** `--case DRIVER-408`.

**Cost.** Not measured.

**Second fix.** `citext` compared without case although its schema was off the path. A value carries its way of comparing, so the binder now casts what is compared to `text` (`query/src/bind/citext.rs`).
Stored SQL has no search path, and there a bare operator stays that of `citext`. So what earlier releases stored keeps its meaning, and new SQL gets its casts written out (`sql/src/ddl/citext.rs`).
Nothing is hidden during a restore, which [relies on that](driver-2-a-dump-made-citext-case-sensitive.md). `citext_compares_by_the_path_of_whoever_wrote_the_comparison` tries 25 forms against PostgreSQL, under both paths for author and reader.

**Not chosen.** Writing `OPERATOR(pg_catalog.=)` has no place in `IN`, `BETWEEN`, `CASE` or `NULLIF`. Refusing such definitions would stop migrations that PostgreSQL runs.

**Cost.** `USING` has no operand to cast, so a view or a bound body that joins two `citext` columns so is refused off the path.
