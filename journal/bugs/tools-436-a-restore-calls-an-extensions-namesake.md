# TOOLS-436: a restore calls an extension's namesake (open)

**Found by** an independent model-run test of [DRIVER-408's fix](driver-408-extensions-ignored-the-search-path.md), which caused it.

**How it shows.** A generated column's function calls the application's own `unaccent` by its bare name. A restored dump has other values there, with no error.

**Cause.** A dump empties the search path, and an extension's functions are found even then. Before that fix both sides called the extension's.

**No fix was tried.** To hide an extension that is off the path would stop programs that work. Name the schema in the function's body.

**Tests.** `--case TOOLS-436` is an expected failure.
