# SYNC-11: a scope that could not be gained yet stopped all that a tablet received

**How it showed.** A tablet had half of an absent mate's transaction, and was given the other half's scope. It then took nothing more from its depot.

**Cause.** The depot's batch had the new scope and the old ones together, and nothing overtook a depot's batches. An answer would also have waited for dependencies in the scope
that the tablet did not hold yet.

**Fix.** Any node but a depot asks a depot for whole scopes, as it asks a tablet. The answer ignores dependencies in scopes that the asker does not hold.

**Test.** The case `new_scope_stops_downloads`.

**Cost.** While the new scope waits, rows of the old ones are sent twice.
