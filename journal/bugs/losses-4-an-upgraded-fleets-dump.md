# LOSSES-4: the dump of an upgraded fleet of 0.1.0 or 0.2.0 did not restore

**Found by** a model-run study of the known losses.

**How it showed.** The restore failed on two tables and a view of the saved fleets, with `function ... does not exist`.

**Causes.** There were three.

- Those releases could store a call without its schema, and a dump has an empty search path. So a default could not be bound, and was written as it was stored.
- In a view, every call of that name was given the user's schema, even one that meant the built-in function.
- A function that was dropped in a fork, while the other depot used it in a default, stayed dropped. That table also took no row without the column.

**Fix.** Stored SQL also finds the functions of that format off the search path. A view's calls are qualified by what they bind to. A function whose drop recorded nothing is kept while a text calls it and no other has its name.

**Tests.** `--case LOSSES-4`.

**What is left.** If such a default calls a function outside `public` that has a built-in namesake, nothing says which is meant. The dump takes the built-in one.
