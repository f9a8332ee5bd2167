# USHER-2: a cascade ran an earlier writer's trigger as a superuser

**Found by** an independent model-run test of the changes to roles.

**How it showed.** After roles were enabled, a trigger that a writer of 0.6.0 had made passed policies when a cascade fired it. No release had it.

**Cause.** The first fix of [EXCUSE-10](excuse-10-privileges-differed-from-postgresqls.md) fired every trigger as the table's owner, and a table from before roles counts as a superuser's.

**Fix.** The first attempt asked only that the table's trigger functions have recorded owners. A table that was restored without its owner still lent the restorer's rights. So a cascade now never lends a superuser's, and a restored trigger function whose owner is missing has no recorded one.

**Test.** `--case USHER-2`.
