# TOOLS-436: a restore calls an extension's namesake

**Found by** an independent model-run test of [DRIVER-408's fix](driver-408-extensions-ignored-the-search-path.md), which caused it.

**How it shows.** A generated column's function calls the application's own `unaccent` by its bare name. A restored dump has other values there, with no error.

**Cause.** A dump empties the search path, and an extension's functions are found even then. Before that fix both sides called the extension's.

**Fix.** An extension's function is not found off the path if a user's function of that name is off the path too. The restore then fails with an error, as PostgreSQL's does, and as it does for any other bare name in a body.

**Not chosen.** To hide every extension that is off the path would stop programs that work, and restores of bodies that call an extension in `public`.

**Tests.** `--case TOOLS-436`.
